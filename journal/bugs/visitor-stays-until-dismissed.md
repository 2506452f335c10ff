# A visitor stayed for as long as it liked

Reproduction: `known_bug_a_visitor_without_a_guest_stays_until_it_is_dismissed`.

**How it showed.** A migration's source became a visitor, and only its own word or an operator's ended that. A hostile one could read the volume
through its new owner for ever, and take it back by saying that a guest had arrived. So moving guests off a suspect host did not protect them.

**The cause.** Losing the volume gave a host the same rights as an invitation, and neither ran out.

**The fix.** The record says whether a visitor was invited. One that was not gets only its flushes answered, and is refused the volume once that has been
written. The owner [dismisses](../../docs/design/attachments.md#how-long-an-offer-lasts) any visitor that has overstayed. It does so and not a manager, because only
it knows whether the source of a failed migration may still need the volume back, and whether its own guest is still writing.

**What we decided against.** A limit of time alone leaves the source ten minutes in which to take the volume. And a visitor can claim a guest for ever,
which nobody can check, so an invitation needs an end too.

**The review** asked whether an owner that has restarted forgets that it has written. It assumes that it has, which `restarted-owner-gives-back` guards.

**What the simulator found.** In seed 7100007 of `migrations`, a second guest on another host won the volume, and a power cut then rebooted the first. Its host was
only the last owner, so it was refused until invited. No gateway can tell that from a hostile source, so this is the fix's price. The simulator already let
such a guest be refused if its own host had lost power, and now does so too if the other host's cut replaced it.

**Tests.** `visitors::` in `testing/fuzz` catches the planted bugs `idle-visitor-stays`, `source-reads-on` and `source-takes-the-volume-back`.
`moving::an_invitation_runs_out…` catches `invitation-never-runs-out`.

**The cost.** Map format 9. A guest that goes back to the host that it has just left needs an invitation, as the guide has always said. A migration that
takes more than a day needs a second one. What it left was [fixed later](source-takes-an-unwritten-volume-back.md).
