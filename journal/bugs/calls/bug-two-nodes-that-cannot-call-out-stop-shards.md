# Two nodes that cannot call out stop the shards that they share

`two_nodes_that_cannot_call_out_stop_shards`.

**Who found it.** One of our testers, who attacked [the fix for one such node](bug-node-that-cannot-call-out-keeps-its-mail.md). The previous release has it too.

**How it showed.** A firewall dropped the connections that two of five nodes opened, and let in those of others. Two of the three shards that had both served nothing for 30 s, though their third replica could call both. They served 1.2 s after the heal.

**The cause.** A node [posts on a connection that its peer has dialled](../../../internal/transport/share.go) only if its own identity is the higher. Otherwise it must dial. So the third replica may hear neither of the two, which cannot hear each other, and nobody is elected.
That fits the log of one run in memory, in which its requests for votes arrived and no answer did. The tester also suspects that such followers cannot [fetch](../../../internal/replication/fetch.go) what they have missed, since that is a call. We have not confirmed it.

**The fix.** The transport finds [a path round the link](../cluster/bug-reboot-behind-a-cut-link-waits.md). Each of the two has the others dial it, and they reach each other through a third.

**Test.** `TestBugTwoNodesThatCannotCallOutStopShards`. On real processes every shard served while the fault lasted.

**Cost.** That of the paths. The shards of the two wait some seconds for them.
