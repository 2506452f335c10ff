# A manager refused its new credential once the old authority was revoked

Promises T6 and L2. A testing model of the operator's tools found it.

**How it showed.** After `credential rotate --authority`, a `revoke --superseded --force` landed before a manager's new file had been copied. That is the procedure for a stolen authority. The manager then refused the file until it was restarted.
If all three were late, no command worked, and the death of one server hung its guests. No data was lost.

**The cause.** A new file must come from this cluster. That was judged by the old credential's authority, which no longer counted once it had been revoked.

**The fix.** The old authority still tells which cluster the file is from. Revocations apply only to the new credential and to the authority that issued it. It costs nothing.

**The test** is `keyring::tests::a_new_credential_is_taken_up…`, and it catches the planted bug `revoked-authority-judges-the-new-file`. The testing model's script was then kept.

**A testing model of the fix** delayed the files of servers, of a hypervisor and of all together, and found no fault.
