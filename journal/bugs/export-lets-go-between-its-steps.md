# An export admitted a client, and undid a later attach

A separate model run that tested images found both.

- **How they showed.** A client got in between the copy and the comparison, and wrote, which failed the export. And a volume that was attached for a guest during its export was detached at the end.
- **Causes.** Only a connection kept clients out, and each reading had its own. The detach was asked for as of the export's end.
- **Fixes.** The command holds a connection throughout, which its readings join. Its detach is as of just after its own attach, so the managers refuse it if anyone has asked for the volume since.
  A named attachment would have done both, but a killed export would then keep every guest out.
- **Test.** `an_export_admits_nobody_between_its_readings_and_undoes_no_later_attach`.
- **Cost.** When the managers are in doubt, the volume stays attached, and the command says so. An attach that overlaps the export's own is still undone.
