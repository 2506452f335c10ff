# A restarted manager's wrong date purged the trash

The manual admitted it, and a separate model run that reviewed the design pointed out that no promise allows it.

**The cause.** An hour after its start, a manager judged the entries that it had found by the date.

**The fix.** No date is read. That alone would keep a 30-day trash for ever if the managers are restarted monthly. So they save the time that they have watched in the entry, about eight times in its life.
Asking most managers for their dates was rejected, since the date of the delete is one manager's too.

**The cost.** An entry can outstay its date. Saving the time needs release 3.

**The test** is `trash::restarted_managers_go_by_the_time_that_was_watched_and_never_by_the_date`.
