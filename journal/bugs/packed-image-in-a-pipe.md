# A piped VHD, VHDX, VDI or QED file passed for a raw disk

A model run that listed the open bugs noted this. The volume held the file, and not the disk in it.

- **Cause.** The list of marks lacked them.
- **Fix.** They are refused, as is the footer of a fixed VHD.
- **Test.** `a_packed_image_in_a_pipe_is_not_taken_for_a_disk`.
- **Cost.** A raw disk with such a mark needs `--format raw`.
