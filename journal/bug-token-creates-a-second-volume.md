# One token made two volumes

Found by a separate model run that tested the commands.

A create or a clone was repeated after a rename, and made another volume, since its token was sought only under the name.

Each project now has an index of stamps, its trash included. The repeat is refused, and told which volume it has made. It is not answered with that volume, because a stamp leaves the name out, so it may as well be a token's second use.

**What is left.** A purge or a move to another project forgets the token. One that is used again with another name *and* other settings is not noticed: only 32 bits would match, which would refuse about one create in 100,000 among 40,000 volumes.

**The cost** is one more entry in memory for each volume. **The test** is `answers::a_token_makes_one_volume_whatever_becomes_of_its_name`.
