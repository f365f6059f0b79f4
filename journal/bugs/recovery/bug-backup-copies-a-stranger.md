# A backup copied another cluster, and reported success

`backup_copies_a_stranger`. It is kin to [`reused_address_takes_sends`](../clients/bug-reused-address-takes-sends.md), whose fix reached the three clients but not the backup command.

**How it showed.** By reading, and then in `TestBugBackupCopiesAStranger`, where one member's address leads to a node of another cluster. That takes shared keys, or none.

- If that member was named as a shard's host, the stranger was asked for the cut, and gave it. The backup succeeded and was the stranger's: it had none of the cluster's rows.
- If the member had long been dead, the rows were right. But its address was the first in order, so the manifest had the stranger's id, and with it its lineage and retention. Calls' keys come from the lineage, so a restored cluster would make its calls again under other keys.

**Cause.** The command goes to every address in the routes, those of dead members too, and its requests named no cluster.

**Fix.** `backup.Cluster` keeps the id of the first cluster that serves it, and names it in `Keelhaul-Cluster` from then on. A 421 counts as a node that is out of reach. Restores go the same way.

**Cost.** One header. While the real host of a shard is hidden behind such an address, the backup fails, as it does for any host that it cannot reach.

**Attacked.** Nodes of `4401034` neither send nor heed that header, so both faults were still there if the members or the stranger were that old, as in a backup before an upgrade.
With old members the command even took the stranger's id for its own. Now it asks an old node for `/v1/cluster` before it uses the routes, and ignores the cuts of any node that
gives another id with them, which all releases give. `TestBugStrangerAmongOldNodes` shows it, with old nodes played by removing the header. It costs one request, and only with old nodes.

`TestRestoreKeepsToItsCluster` puts a cluster that waits for the same backup at a member's address. That held; without the header the restore succeeded and actors were missing.
The audit's `backup` plan passed on real processes, before and after this change. By reading: a restore learns the id only after the founding, and a node in no cluster answers 503, which is retried.

**A stranger as old as `4401034`** was still asked to cut, and took a restore's rows if it was itself waiting for that very backup. `TestBugOldStrangerTakesRows` showed the second: the restore succeeded, and 12 of 40 actors were missing.
Now the command asks each address for its cluster before it sends anything else there, until an answer from it has named the cluster. An answer that stops naming it does not count.
That costs a small request for each node, and one before every request to an old node. Old nodes were again played by removing the header.

**What is left** breaks no promise. The command cannot know if `--url` itself leads to the wrong cluster, since that is how it is told which one is meant.
An address that passes to an old stranger in the midst of a run gets the requests that are then under way. Their answers do not count, unless the member was old too and the address passed between the question and the request.

**Attacked again,** for harm to sound clusters, with three real nodes and 200 actors, without TLS, one run each. The new command backed up a cluster of `4401034`, and one that mixed `9946fe3` with this build, whole and with a node just killed.
The first was restored into new nodes and the second into mixed ones, and every state was equal. Nodes of `4401034` refuse the new command's restore at the founding, for its field `lineage`, which is older than this change.
They form no cluster with new nodes, so there is no such mix to back up.
