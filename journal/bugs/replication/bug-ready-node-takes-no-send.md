# A ready node took no send

`ready_node_takes_no_send`

**Who found it.** One of our testers.

**How it showed.** A firewall dropped the TCP port after `--listen` on one node. Its `/readyz` stayed 200, and it failed every send.

**The cause.** Readiness went by the lease, which is gossip alone.

**The fix.** While a node is behind or has no replicas, and none of its replicas has a leader, it calls one willing peer a second. After three failures in a row, each at another peer, it is not ready and says why. One answer ends that. See `internal/node/reach.go`.

**What is left.** It takes some 20 s to notice, since the node must first find that it is behind.

**Test.** `TestBugReadyNodeTakesNoSend`.

**Cost.** A node without replicas makes one small call a second.
