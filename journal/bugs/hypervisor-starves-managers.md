# A hypervisor without volumes kept other gateways from starting

**How it showed.** Reports of 40,000 steps of a migration, for a volume that did not exist, made another hypervisor's guest wait over 30 s after its
gateway restarted.

**The cause.** Each step became a task, and all gateways shared one pool of them.

**The fix.** `manager/src/door.rs` turns a lane's message into a `Vetted` value, and nothing else reaches the fleet's state or a task. It takes
each message apart field by field, so a new field does not compile until it is considered. Only a volume that is granted to the lane can
begin a task. `quotas.rs` gives each gateway 1,024 tasks, at most four for one volume, and rations the grants and routes that it asks for.

A limit on the *rate* of tasks was simpler. But lanes repeat a step ten times a second, so a hundred volumes that wait for a stalled group
would have used it up, and starved the rest of an honest gateway.

**The review** found that this bounded the tasks that a gateway holds, but not the changes that it makes. Starting again and again, or toggling
one volume's remote clients, changed the map at etcd's speed, and drives must note each change. So a gateway may now change one record 1,024
times at once, and then twice a second. Only attempts on a new revision count, so a repeated step costs nothing.

**What it cost.** A gateway with steps for more than 1,024 volumes at once takes several reports over them. Many hostile gateways together can still
fill the quarter of the tasks that gateways may ask for, but only if they have been granted thousands of volumes or run thousands of lanes.

**Tests.** `hostile::` in `manager`, and `every_field::of_what_managers_are_told`. The planted bugs are `gateways-share-one-pool-of-tasks` and `gateway-changes-the-map-at-will`.

**The original script**, `hypervisor-starves-managers`: kept in the last 3 runs of 3, and in none broken. The script encodes the protocol by hand, so it was run from a copy whose encoding had been brought up to date. In
the first run the guest waited 0.4 s, against 0.3 s without the attack.
