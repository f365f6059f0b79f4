# Two nodes that cannot call out stop the shards that they share

`two_nodes_that_cannot_call_out_stop_shards`. It is open.

**Who found it.** One of our testers, who attacked [the fix for one such node](bug-node-that-cannot-call-out-keeps-its-mail.md). The previous release has it too.

**How it showed.** A firewall dropped the connections that two of five nodes opened, and let in those of others. Two of the three shards that had both served nothing for 30 s, though their third replica could call both. They served 1.2 s after the heal.

**The cause.** A node [posts on a connection that its peer has dialled](../internal/transport/share.go) only if its own identity is the higher. Otherwise it must dial. So the third replica may hear neither of the two, which cannot hear each other, and nobody is elected.
That fits the log of one run in memory, in which its requests for votes arrived and no answer did. The tester also suspects that such followers cannot [fetch](../internal/replication/fetch.go) what they have missed, since that is a call. We have not confirmed it.

**Why it is open.** A fix would have posts and fetches use any connection that either end has dialled. That is no small change to the transport, and we have not tried it.

**Test.** [A script](../test/bugs/real/two_nodes_that_cannot_call_out_stop_shards/run.py), which failed in two of our five runs: the nodes' identities are random.
