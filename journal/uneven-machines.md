# Groups that changed all the time on uneven machines

## A question for 24 machines

Do the needless changes of groups end on real machines of uneven speed, once a limp must still be going on to be convicted? And does the cap on one
server's delay (`gateway/src/lag.rs`) bring back the storm of questions, in an overload or through a cut? On one machine all servers share one network and one set of cores, so none is slower than the others.
Each of 24 machines gets the same share as in the full run: two servers, two gateways and 266 volumes. A separate probe times the network between them, to show whether a dropped machine was really away.
