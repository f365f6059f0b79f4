# New nodes with a wrong address took seats until the cluster had no majority

`unreachable_newcomers_stop_the_cluster`

**How it showed.** Three nodes with a wrong `--advertise` joined three sound ones. All six then refused all work, and `node remove` needed the majority that was gone.

**Cause.** The directory admitted whoever could call it. A node that nobody can call counts as dead, but its seat still raises the majority.

**Fix.** Before it admits a node, the directory's leader wants gossip to show it alive, and calls it at the address that gossip has (`callBack` in
`internal/directory/govern.go`). A node that is refused keeps asking, and its log and `/readyz` point to `--advertise`.

**Test.** `TestBugUnreachableNewcomersStopTheCluster`.

**Cost.** One more call for each admission, and half a second for a second request if gossip has not reached the leader yet. Not measured. No format changed.

**What is left.** Only the leader calls back, so an address that works from its machine alone passes. A newcomer that dies just after its admission keeps its seat, like any member.

**Attacked.** Newcomers advertised a member's address, the leader's, and 127.0.0.1, and one had only its second port blocked. Each was refused with the reason, and the cluster stayed well.
With round trips of 1.6 s between all nodes a sound newcomer never joined: see [slow links](bug-slow-links-stop-shards.md). One that alone is over a second away is refused, since nobody can dial it in time.
