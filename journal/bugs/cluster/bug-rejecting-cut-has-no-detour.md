# A link that rejected packets was not routed round

`rejecting_cut_has_no_detour`

**How it showed.** With a firewall's REJECT between two nodes of the majority, mail between their actors waited for the heal.

**Cause.** The router took a refused dial for a dead process, and tried no go-between. Gossip found its way round, so nothing moved.

**Fix.** Only gossip says whether a node is worth a detour.

**Test.** `TestBugRejectingCutHasNoDetour`.

**Cost.** Between a process's death and gossip's word of it, each node that searches for its shards sends its probes through a
third node too: four a second, once they have backed off. Requests do not follow unless a probe got through. Not measured.

**Attacked.** An independent reviewer read the fix for loops and hangs, found none, and saw its test fail with the fix undone.
