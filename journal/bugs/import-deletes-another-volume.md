# A failed import deleted the next volume of its name

Promises B1, C1 and O3. A testing model of the operator's tools and a testing model of the clients each found it, the second as `failed-import-deletes-a-namesake`.

**How it showed.** An import was held up, as by Ctrl-Z or a source that hangs. The operator deleted the half-made volume, and made another of that name, which a tenant wrote to.
The import then went on and failed. To clean up, it took the new volume from its guest by force and deleted it. That happened in 3 runs of 3.

**The cause.** Each step of the command looked the name up afresh. By reading, an import that was held up earlier could even have written into the other volume.

**The fix.** `Client::about` gives a client that keeps to one volume. Each look at the name must find that id, and so must a look between taking the map's revision and asking for a change. A manager
[refuses the change](late-forced-detach.md) if the name passes on after that revision. `import`, `export`, `flatten` and `rollback` all use it, since each attaches or detaches by name after other steps.

**The cost.** One more request for each change that those commands make.

**The test** is `overtaken_commands::an_import_that_fails_spares…`, and it catches the planted bug `command-follows-the-name`. The other three commands have no test of this. Both testing models' scripts were then kept.

**A testing model of the fix** ran four loops at once of imports, resizes, rollbacks, flattenings, exports and deletes. None of 624 commands went wrong.
