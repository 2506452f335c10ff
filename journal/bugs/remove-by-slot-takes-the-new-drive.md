# A drain and a removal by slot retired the new drive

**Who found it.** A separate model run that tested the guides.

**How it showed.** A dead drive was swapped at the same path. `drain` and then `remove` by that slot emptied and retired its successor.

**The cause.** `drain` took the drive that was there, and `remove` took whichever was drained.

**The fix.** `drain` refuses a slot that has had several drives, unless all but one have been removed. It lists their ids.

**The test.** `a_slot_stands_for_its_drained_drive_and_never_for_the_successor`.

**The cost.** Such a slot's present drive must be drained by its id.
