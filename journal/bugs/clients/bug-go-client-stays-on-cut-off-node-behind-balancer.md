# The Go client stayed on a cut-off node behind a balancer

`go_client_stays_on_cut_off_node_behind_balancer`.

**Who found it.** One of our testers.

**How it showed.** A Go client got no send through for as long as one node of three was cut off, although the balancer had taken that node out.

**The cause.** Every retry took the same kept connection, which led to that node.

**The fix.** A node closes the connection after an answer with `minority` or `wrong_cluster`, in a batch too. That serves every client.

**Test.** `TestBugClientStaysOnCutOffNode`.

**Cost.** Each attempt at a node in a minority costs a new connection, and with keys a handshake.

A node that is ready keeps its connections after `unavailable`, since that may be about one shard. [One that is not ready](bug-clients-stay-on-a-removed-node-behind-balancer.md) does not.
