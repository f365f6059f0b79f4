# The simulator blamed a node for giving up a disk that it had emptied itself

`simulator_takes_an_old_roster_for_whole`.

**Who found it.** A test: the simulator, on seed 9000269 of 79a1140c.

**How it showed.** "n4 gave up a disk that nothing was wrong with", nine seconds after its disk was emptied. It had changed its identity only that once.

**The cause.** The simulator's own. When a cluster is whole, it notes each node's identity from the last node's status, and uses up any excuse for a change. That node's disk lagged, so it still had the roster from before the fault,
in which all looked well. The old identity was noted, and at the next look the new one had no excuse.

**The fix.** A cluster is whole only once all nodes list the same identities. That is stricter than before.

**Test.** The seed, which is in `test/sim/testdata/failed.txt`.

**Cost.** None to the product.
