# Clients stayed on a removed node behind a balancer

`clients_stay_on_a_removed_node_behind_balancer`.

**Who found it.** One of our testers.

**How it showed.** After `node drain` and `node remove`, a Go client behind a balancer of connections got no send through for as long as that node ran. Most of the calls of Python failed too.

**The cause.** Every retry took the same kept connection. [The earlier fix](bug-go-client-stays-on-cut-off-node-behind-balancer.md) closed it only for `minority` and `wrong_cluster`, and a removed node says `unavailable`.

**The fix.** A node whose `/readyz` fails closes the connection after any 503, in a batch too.

**Test.** `TestBugClientsStayOnARemovedNodeBehindBalancer`.

**Cost.** Each failed attempt at such a node costs a new connection, and with keys a handshake.
