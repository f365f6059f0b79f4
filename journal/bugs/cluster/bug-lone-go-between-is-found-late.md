# A lone go-between among hundreds was found late

`lone_go_between_is_found_late`.

**Who found it.** A test, written for what [an earlier fix](bug-go-between-is-found-by-chance.md) had left.

**How it showed.** Of 300 nodes without zones, only one reached both sides of a cut. After 15 s the router had tried less than half.

**The cause.** Each try cost a dial's time-out, and few could be made at a time, since the same search follows every death.

**The fix.** The transport's search for [a path round the link](bug-reboot-behind-a-cut-link-waits.md) waits for proof that the peer lives, and so may be wide. It asks by a packet, in rounds that double, up to 100 nodes a second.
Those volunteer that find both ends within reach. At first they tried only the far end, and the whole far side volunteered in vain.

**Test.** `TestBugLoneGoBetweenIsFoundLate`, now on 300 transports and no longer on the router's rounds. We have not tried it on 300 whole nodes.

**Cost.** Each node that is asked tries the two ends, at most once a second each. A lone go-between has room for 256 tunnels; beyond those, only the router's detours go through it.
