# A node that lagged did not exit when its disk was full

`lagging_node_outlives_its_full_disk`. Fixed.

**Who found it.** A review, with a variant of `TestFullDiskStopsTheNodeAndLosesNothing`.

**How it showed.** A node's disk was filled just after a restart. It was still running after 90 s, and every shard lacked its replica. The manual says that such a node exits.

**The cause.** Since the fix of `catching_up_fills_a_disk`, a replica fetches nothing without room. Once all of a node's replicas lagged, it wrote too little to meet the error.

**The fix.** Catching up is put off to keep a disk from filling, and not on one that has no byte free.

**Test.** `TestCatchingUpIsNotPutOffOnADiskThatIsFullAlready`.

**Cost.** None.
