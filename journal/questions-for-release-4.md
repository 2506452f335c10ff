# What only many machines can say about release 4

Each question was written down before its machines were borrowed. [The answers](where-the-time-goes.md) are tables.

## On 24 machines

One machine's overload passes through one queue that we shape ourselves. Real machines run out of packets and cores instead, and are unequal.

1. Does the fleet stay whole when it is offered more than those machines carry?
2. At 2,000 commits a second for each server, how far are p50 and p99 from the bare program's? Release 3 had 7.8 and 11 times.
3. How much does it carry beside the bare program? Release 3 had 0.44.
4. Do several small pools at once carry as much for each machine as one did alone?

## On 150 machines, with 300 servers

Only if the first answer is yes.

1. Offered 2 million commits a second, does one pool stay whole, and carry the bare program's most?
2. How busy are the managers, and how long do 40,000 volumes take to create, attach and open?
3. Does the bare program carry 2 million when the same machines are laid out as pools?

## On 24 machines again

Holdfast's p50 was 50 ms there, against 15 on one machine with the same round trip, and the bare program's 5.5.

1. Which part of a commit takes that time: the gateway's line, the write, the flush's check, or the gaps between packets?
2. Is the network itself slower under Holdfast's load? The bare program, run lightly at the same time, shows that.

## On 30 machines, and then on 300

Two servers on a machine of six cores cannot each carry 6,667 commits a second, so the next run gives each its own. The layout is 20 pools of 15 servers, one in each rack.

1. On 30 machines, do two such pools carry their full share, and with how many shards? Do the staged faults work with pools?
2. On 300, does the bare program carry 2 million, and does Holdfast?
3. At 70% of that, what do a limp, a rack's cut and the site's cut cost, and is every promise kept?

## On 60 machines, with the release's own build

No run on many machines has had the gates for late machines and the managers' turns together, or a clean start beyond 30 servers. The borrowed time that is left allows four pools of 15.

1. Do 60 servers carry their full share of 400,000 commits a second, and has the p99 of 3 s fallen?
2. At 70% of that, through a limp, a rack's cut and the site's, is every promise kept, and are guests served within 30 s?
