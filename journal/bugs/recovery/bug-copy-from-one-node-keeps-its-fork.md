# A copy from when the cluster was one node kept its own history after the others were back

`copy_from_one_node_keeps_its_fork`. Such a copy [passes](bug-copy-from-one-node.md) if no other node is in reach. It then begins a new boot, which puts it above every mark.
When the others returned, it was found out only if its log was the shorter. After 100 turns it was not: two nodes showed 101 cents and the third 11, for good, and all were ready.
And when it was found out, the node exited, calling its disk corrupt and itself the whole cluster.

If the other voters of a group are no majority, no replica can be added without this one. So a message from a replica that it never admitted now convicts its disk
(`hasForgotten` in `internal/replication/revert.go`). A disk that a peer has convicted no longer counts as the whole cluster, and is rebuilt.

The test is `TestBugCopyFromOneNodeKeepsItsFork`. It costs nothing. The turns that the copy took meanwhile are lost, which is part of the open `copy_from_one_node_alone`.
