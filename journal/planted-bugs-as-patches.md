# Planted bugs as patches

## The problem

About 290 deliberate bugs were switched on by calls to `planted("name")` in the product's own code. Some 160 of those calls were inside
the conditions that a reviewer must trust, so that a rule read as `a || (planted("x") && b)`, and the reader had to cancel half of it.

## The options

| Option | Cost |
|---|---|
| One patch for each bug, each built alone | A change to a core takes about 40 s to build on 32 cores, so three hours for all. Not tried. |
| Keep the calls, but as statements on lines of their own | No further build. The product's code still has about 900 lines that are not the product. We wrote new bugs this way for a while. |
| Patches that add all the calls to a copy of the code, which is built once | The same one build as before. A patch stops applying when the lines beneath it change. |

We chose the third. Its cost falls on whoever changes a guarded rule, and that person should look at the rule's planted bug anyway.
[testing/plant/README.md](../testing/plant/README.md) says how.

## How it was done

A throwaway program replaced each call with `false` and simplified the expression around it, and the patches are the difference
back to the code as it was. So the patched copy is the old code, and no bug changed on the way.

The compiler then found six variables and parameters that only a planted bug had used. One was passed down through four functions of the
gateway for that purpose alone, and two handed the journal's barriers exactly the numbers that they must not look at.
