# Serial numbers followed the names of the trash and of imports

A separate model run that tested the operator's tools found the first four, and one that tested attachments the last.

**How they showed.** All need a name of over 20 characters, whose serial number ends in a hash.

- A volume of release 2 came back from the trash with another serial number.
- One that came back under another name kept the serial number of its successor.
- An import from a pipe never resumed if its name had ten characters or more.
- An import that ended at a manager of release 2 kept the serial number of its temporary name.
- Two snapshots whose names began alike had one serial number.

**Cause.** The hash was taken of whatever name the record had: `_trash.ID` or `_importing.NAME`. Snapshots had a rule of their own, with no hash.

**Fix.** `names::serial_for` is the one rule, for snapshots too, and gives an import's name none. `names::give` compares with the name that the volume had before the trash.

**Tests.** `a_serial_number_follows_neither_the_trashs_name_nor_an_imports`, `snapshots_whose_names_begin_alike_get_different_serial_numbers`.

**Cost.** A snapshot with a long name has a new serial number in newly printed settings, and over vhost-user after `upgrade finish`.
