# A fix made a rebooted node wait for a stalled peer

`stalled_peer_stops_a_rebooted_node`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With `disks-never-restored`, a reboot beside a node whose fsyncs hung stopped shards for a minute, and beside one that only gossiped, for good.

**The cause.** The fix of `old_copy_outvotes_running_peer` waited without limit for any peer that gossip showed. It was never released.

**The fix.** Under the setting, a recall does without a peer that has not answered in 6 s.

**Test.** `TestAStalledPeerHoldsUpNoRebootIfDisksAreNeverRestored`.

**Cost.** Such a reboot takes 6 s longer than at 79a1140c.
