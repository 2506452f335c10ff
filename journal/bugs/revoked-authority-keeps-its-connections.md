# A stolen authority kept its connections and tokens

Promises T1, T5 and T12. Found by a separate model run that tested OpenStack and tenants.

**How it showed.** The holder of a copy of `authority/` rotated it, and issued credentials from that successor. After the manual's remedy his open NBD connection still wrote, and his token still listed volumes.

**The cause.** There were two checks. New connections had their chain verified. Open NBD connections and tokens were compared with only two serials, their own and their issuer's, and nobody knew of his issuer.

**The fix.** The short check is no longer public. `Trust::judge` returns every authority on the verified path, and refuses if any is revoked. An open connection, of NBD or of the wire,
keeps its chain in a `Presented`, which judges it afresh whenever the process's trust changes. A token names all the authorities of its asker's path. Release 2 ignores the added ones, and its own tokens pass only if their issuer is a known authority.

**A wrong guess.** The finder suggested remembering the anchor. But an honest client with a new certificate, judged by a gateway that still had its old file, has the old anchor too. It would have been cut off at the revocation.

**Tests.** `revoking_any_link_of_a_chain_ends_its_connections_and_tokens` catches `open-connection-is-judged-once` and `revocation-stops-at-the-issuer`.

**The cost.** One more verification in each handshake, and one for each TCP client, on its lane, after each revocation or rotation. Not measured.
