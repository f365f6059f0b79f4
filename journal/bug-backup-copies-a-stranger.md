# A backup copied another cluster, and reported success

`backup_copies_a_stranger`. It is kin to [`reused_address_takes_sends`](bug-reused-address-takes-sends.md), whose fix reached the three clients but not the backup command.

**How it showed.** By reading, and then in `TestBugBackupCopiesAStranger`, where one member's address leads to a node of another cluster. That takes shared keys, or none.

- If that member was named as a shard's host, the stranger was asked for the cut, and gave it. The backup succeeded and was the stranger's: it had none of the cluster's rows.
- If the member had long been dead, the rows were right. But its address was the first in order, so the manifest had the stranger's id, and with it its lineage and retention. Calls' keys come from the lineage, so a restored cluster would make its calls again under other keys.

**Cause.** The command goes to every address in the routes, those of dead members too, and its requests named no cluster.

**Fix.** `backup.Cluster` keeps the id of the first cluster that serves it, and names it in `Keelhaul-Cluster` from then on. A 421 counts as a node that is out of reach. Restores go the same way.

**Cost.** One header. While the real host of a shard is hidden behind such an address, the backup fails, as it does for any host that it cannot reach.

**What is left.** Nodes of a release from before that header neither send nor heed it. And the command cannot know if `--url` itself leads to the wrong cluster.
