# The TypeScript client stayed on a cut-off node behind a balancer

`typescript_stays_on_cut_off_node_behind_balancer`.

**Who found it.** One of our testers.

**How it showed.** A TypeScript client with TLS got no send through for as long as one node of three was cut off, although the balancer had taken that node out.

**The cause.** Every retry took the same kept connection, which led to that node.

**The fix.** A node closes the connection after an answer with `minority` or `wrong_cluster`, in a batch too. That serves every client.

**Test.** `TestBugClientStaysOnCutOffNode`.

**Cost.** Each attempt at a node in a minority costs a new connection, and with keys a handshake.

**What is left.** A node that says only `unavailable` keeps its connections, since that may be about one shard.
