# Whoever had stolen the authority's key could put off its revocation

Found by reading.

**How it showed.** `credential revoke --superseded` refuses while an old credential is in use, so the thief only had to stay connected. Writing its
test showed two worse things. `rotate --authority` issued new credentials for the names that he had invented. And if he forged one for a real name, its
serial number was the highest, so the real one counted as replaced, and was among those to be revoked.

**The cause.** The command believed whatever certificates the managers had seen in use.

**The fix.** The authority keeps a record of all that it issues. Whatever is not in it holds up nothing, replaces nothing and is not renewed. A thief
may also have genuine credentials, which nobody can tell from a host that still lacks its new file. `--force` revokes without waiting for those.

**Tests.** `whoever_has_stolen_the_authority_cannot_put_off_its_revocation` and `a_forged_credential_replaces_none`, with real processes. The
second catches the planted bug `forged-credentials-count`.

**The review** pointed out that an authority which was restored from a backup lacks the record of genuine credentials too. So both commands name what they
take for forged, and `rotate` fails after it has renewed the rest.

**The cost.** In that case those credentials have to be issued again by name.
