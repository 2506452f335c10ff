# Three bugs that the mark of unfinished volumes brought

A separate model run that tested [that change](../unfinished-volumes.md) found these.

| Seen | Cause | Fix |
|---|---|---|
| With managers of release 2, the new program finished no import. | They lack the request. | It then renames and protects, as release 2 did. |
| After an undone upgrade, a whole volume was called a mixture, and its backups could not be restored. | Release 2 ignores the label, and copies it into backups. | The label names its generation, and is void while a guest holds the volume, or once a later holder has ended cleanly. A restore drops it. |
| An overwrite whose gateway was down locked an intact volume. | The hold had landed before the command failed. | It withdraws the hold, and finishes the volume as it is. |

The tests are `a_mark_is_void_once_release_2_has_given_the_volume_to_a_guest` and `an_overwrite_that_has_written_nothing_leaves_the_volume_as_it_was`.
The first row and the restore need a build of release 2, and have no test in the repository.

The cost is that a mixture which a manager of release 2 has given to a guest loses its mark.
