# A joint snapshot succeeded without its partner

Found by a separate model run that tested the commands.

A plain snapshot keeps its bare token, which a joint request took for its own repeat. A repeat must now find its exact stamp, on every member. So it is also refused once a member has been deleted or renamed.
The test is `answers::a_joint_snapshot_succeeds_only_with_every_member`.
