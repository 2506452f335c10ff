# The last two racks of a staggered cut need an operator

A separate model run that checked clients' records found it. It is not fixed: the wait is the price of a right answer.

**How it shows.** Five racks of one server each lose power seconds apart. The last two go on with no witness, since no third drive runs. One of them never returns, and their groups wait for `trust-survivor`.

**Why it must wait.** Call them A and B. B is gone, and A returns with the head *h*.

1. Nothing was saved after *h*, and A is intact. It should serve.
2. A and B saved one more write just before the cut, which also took the gateway and the managers. A has gone back by a moment. It must not serve.

No other drive took part in that epoch, and the mark is the same. So everything that is left is the same in both. The first has one fault beside the cut, and the second two, which D2 covers.

| Way out | Why not |
|---|---|
| Believe A if it reaches the mark | The second history then reads as older data. |
| Never go on without a witness | Losing one rack can leave just two servers, so that breaks L2. |
| Do so only while half of the servers are heard | It would help clusters of five or more servers with one in each of the last two racks, but stop their groups for as long as the others are dark. Four servers would gain nothing. |
| Drop no witness while the group is idle | It helps only groups that nobody writes to. |

It takes a moment at which only two servers have power, so never happens with two servers in a rack. `status` warns while a group has no witness, and `trust-survivor` loses nothing in the first history.
