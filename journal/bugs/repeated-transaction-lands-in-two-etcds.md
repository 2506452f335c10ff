# A repeated transaction landed in two etcds

**How it showed.** One manager's transaction was planned just before another's change landed. etcd was restored from before both, another program's key took the
revision of that change, and a repeat of the transaction took its own. The old map then had the newest version that any drive knew, and was confirmed without the change.

**The cause.** A version stands for everything before it in its etcd, but a transaction depends only on what its manager had seen. That is sound while a version lands in
one etcd at most. But the runtime sent the same bytes to up to seven members, so as not to wait for a dead one.

**The fix.** No version is sent twice. Every attempt but the first is signed by the writer's spare id, with a count made of the transaction's and the attempt's (`etcd::attempt`). All of them depend on
both records, so still only one takes effect in any etcd. A connection delivers a request once, and ends with the etcd process. A writer is used again only if its manager has
seen the first attempt land, and a drive takes no version of a spare for the successor of another.

That also ends the case in which one transaction reached both sides of a live fork. And it ends one that nobody had noticed: a manager that saw its repeat land in the
old etcd used the writer again, and so covered the lost version at *any* lower revision.

**What was rejected,** on paper.
- Making every transaction depend on all before it. Managers could no longer fail groups over side by side.
- A hash of its predecessors in each version. A manager that loads the map cannot work it out once a predecessor's record has been rewritten.
- Having drives note only versions that depend on all before them. It needs a third version on each drive, and another transaction after each overlap.
- Counting attempts in the writer's own id, and retiring every writer that was repeated. A slow etcd would use up a writer for each transaction, and orders name only the last 32.

**The cost.** Each swap has one more guard, so a transaction holds one swap fewer. An attempt that overtakes the first uses up two of the 1,024 writers that the map keeps. A writer's id has
47 random bits, where it had 48.

**Tests.** The five in `repeats.rs`. The planted bugs are `repeat-keeps-its-version`, `writer-outlives-a-lost-attempt`, `spare-follows-itself`, `spare-is-not-counted` and `attempts-both-land`.

The first of those tests replaces `known_bug_a_repeated_transaction_lands_on_its_own_revision`. That one replayed the very same bytes, which nothing does any more. It now repeats the
transaction as the runtime does, in either order, and so does the simulator. If something between a manager and etcd were to replay requests, the bug would be back.

**The review** broke the first fix with a test. The spare counted only attempts, so a late repeat of one transaction could pass for a repeat of the next. It found the replaced test as
strict as the old one, since neither the runtime nor its etcd client sends anything again by itself.
