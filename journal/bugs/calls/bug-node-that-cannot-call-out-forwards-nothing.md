# A node that could not call out forwarded nothing

`node_that_cannot_call_out_forwards_nothing`.

**Who found it.** One of our testers.

**How it showed.** A firewall dropped the connections that one node opened. It [gave up its shards](bug-node-that-cannot-call-out-keeps-its-mail.md), said that it was ready, and answered every send with 503.

**The cause.** A request goes to its host as a call, and calls needed a connection that the caller had dialled.

**The fix.** The transport finds [a path round the link](../cluster/bug-reboot-behind-a-cut-link-waits.md): the host is asked to do the dialling.

**Test.** `TestBugNodeThatCannotCallOutForwardsNothing`.

**Cost.** That of the paths. The first request for each host waits some 3 s.
