# A replica behind a cut link got no entries

`cut_link_starves_a_replica`.

**Who found it.** One of our testers.

**How it showed.** With one link cut, a replica got nothing while the other end led its shard. So one more fault could stop that shard, and `doctor` did not name the link.

**The cause.** Only a leader feeds a replica, and it did so only directly.

**The fix.** Entries, fetches and snapshots take [a path round the link](bug-reboot-behind-a-cut-link-waits.md). `doctor` names the nodes that cannot dial each other.

That alone would have made the status lie. Of three nodes with a cut link, all replicas are then whole, and yet to stop the third node stops everything. So a node that tunnels looks for a second go-between, and gossips that it lacks one.
The count of under-replicated shards then stays at 1 or more, and after a start that node fails `/readyz?caught_up=true`, which halts a rolling update as the cut did before.
A node may be fed through its peer's tunnel and never dial, so the hello of a tunnel says what it is. And a failed trial of a link begins a search too, so an idle cut is known.

**Test.** `TestBugCutLinkStarvesAReplica`. It first asked for a count of zero on three nodes, which is the sign that any node may be stopped. It now asks that no node be behind, and for zero on four. [Later](bug-go-betweens-on-one-machine-pass-the-check.md) the status ceased to trust a second go-between, so it is 1 there too.

**Cost.** A new field in a node's profile, from cluster version 8. A node without a second go-between asks its peers again every 10 s or so.
