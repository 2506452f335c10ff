# A place that looked remote became a local folder

**Found.** A separate model run that tested situations from other systems' bug reports found it. `--to backup@host:/srv` succeeded, with the only copy in the current folder.

**Cause.** Whatever was not a URL was taken for a path.

**Fix.** `place.rs` refuses text that looks remote, quoted or unexpanded, and says which.

**Test.** `places_are_taken_as_people_type_them_or_refused`.

**Cost.** A folder that really has such a name needs `./` or a URL with `%XX`.
