# A backup kept asking a cut-off node for the routes

`backup_trusts_a_cut_off_nodes_routes`.

**Who found it.** One of our testers.

**How it showed.** While the first node in `--url` was cut off from its peers, and its replicas had been rebuilt elsewhere, every backup failed after a minute with "no host for shard 1".

**The cause.** A node in a minority gives its old routes with 200, and the command went to another only after an error.

**The fix.** When routes have led nowhere, backup and restore ask the next node for them.

**Test.** `TestBugBackupTrustsACutOffNodesRoutes`.

**Cost.** None.
