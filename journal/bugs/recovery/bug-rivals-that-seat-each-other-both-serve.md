# Two recovered sides went on serving if each had left a seat to a node of the other

`rivals_that_seat_each_other_both_serve`. It broke P13 and P15.

**Who found it.** One of our testers, attacking [the refusal of two recovered sides](bug-recovered-on-both-sides.md).

**How it showed.** Six nodes were cut in two, with a drained node on each side, and both halves were recovered. After the heal all six were ready, and 25 of 40 reads lacked an acknowledged turn.

**The cause.** Only nodes without a seat were asked for their tables, and counted towards a rival's quorum. Each drained node had [a seat on both sides](bug-rival-table-comes-by-a-node-with-two-seats.md), so neither side saw a quorum.

**The fix.** Once a rival's table is known, all its living members are asked, whether or not they have a seat here.
A rival's node that has a seat here also gets its beats answered by this side's nodes, so those count towards its quorum if they are in its roster. Without that, a side did not refuse once a node was down on each.

**Test.** `TestBugRivalsThatSeatEachOtherBothServe`.

**Cost.** No format changes. The side that is kept may go on refusing until the other's nodes with two seats are stopped too. It names them.
