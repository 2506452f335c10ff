# A handshake waited behind unread replies

Found by the independent check, whose `deaf-client` was then reordered to avoid it.

**How it showed.** Once a volume's clients had left 256 MiB of replies unread, a new client got no answer to its handshake.

**The cause.** No connection of that volume was read while its allowance was spent.

**The fix.** A connection that is still in its handshake is read, as long as it has taken all its own replies.

**The test.** `clients_that_read_no_replies_share_one_allowance`, and `deaf-client` in its first form.

**The cost.** None. The new client's requests still wait for the allowance.
