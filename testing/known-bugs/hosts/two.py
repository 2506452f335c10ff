"""Boots two guests on one disk, and judges whether the second was kept out."""

from rig import *


def judge(disk):
    write = lambda tag: (
        f"yes {tag:.<15} | dd of=/dev/vda bs=4k count=1 iflag=fullblock oflag=direct conv=fsync status=none"
    )
    read = "set -o pipefail; dd if=/dev/vda bs=4k count=1 iflag=direct status=none | uniq"
    first = Qemu("first", disk)
    first.answer()
    first.sh(write("first"))[0] == 0 or not_reached("the first guest cannot write")
    if not CONTROL:
        try:
            second = Qemu("second", disk)
            second.answer()
            say("the second guest's write ends with", second.sh(write("second"), 20))
        except OSError as error:
            say("the second guest was kept out:", error)
    try:
        status, text = first.sh(read, 40)
    except TimeoutError:
        first.qmp("query-status")["status"] == "io-error" or not_reached("the first guest's read has no answer")
        kept("only one guest has the disk")
    if status or "first" in text:
        kept("only one guest has the disk")
    broken(
        f"two guests share the disk with no error: the first reads {text!r}, and its next write ends with {first.sh(write('again'))[0]}"
    )
