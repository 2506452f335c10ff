# A repeated restore was told to choose another name

A separate model run that checked the suite found this. A restore was killed with its create on the way, and its repeat said that `_importing.NAME` existed.

That create landed after the repeat had cleared the name, and before its own. The repeat now clears it once more, which costs a refused create a second try.

The test is `an_import_does_not_ask_for_another_name_because_of_another_try`. It races two commands, so without the fix it fails only by chance.
