# A manager that was off lets gone-back drives serve older data

**[Fixed in release 4](../verdicts-on-the-known-losses.md#fixed),** by neither option below: managers now merge each other's marks. Promises B1 and D2. Found by a separate model run that checked a record of requests against the promises.

**How it showed.** One manager was stopped. Blocks were flushed, the site lost power, and the drives were put back to images. The stopped manager started first. The blocks read as older data, also after the other two had returned.

**The cause.** A drive takes [marks](../marking-a-groups-progress.md) only as it starts, and one manager is enough for that. Managers send each other no marks.

**The test.** `a_manager_with_old_marks_lets_no_drive_start_until_it_has_those_of_most`.

## Options, none of them built

| Option | What it gives | What it costs |
|---|---|---|
| A manager shows its marks to each serving primary, which treats them like a gateway's receipt. | The group stops when a current manager returns. | Guests read older data until then. A mark must be checked before it is merged, since a later epoch's hides it. One from a history that `--discard-newer` gave up would stop a sound group. |
| A drive votes only once most of the council have answered its claim. | It closes the window, since any two majorities share a manager. | After any cut, nothing serves until most managers run. `map confirm` must still be able to replace lost ones, so the wait has to come after enrolment. |

The second is the right one if data is to win. It needs the council in the answer to a claim.
