# A repeated restore deleted its own or a running one's volume

A separate model run that tested backups found this. A restore that was resumed on another host, or beside the first, ended with "nothing was imported".

- **Cause.** A local fill used an unnamed attachment, which others could share or take, and deleted the volume after any failure.
- **Fix.** Every fill takes a named hold, which is refused while the last try has a client. It deletes the volume only in its own generation. See [unfinished volumes](../unfinished-volumes.md).
- **Test.** `a_restore_waits_for_the_last_try_and_resumes_on_another_host`.
- **Cost.** A restore cannot be repeated elsewhere until its silent gateway is evacuated.
