# Behind a load balancer, the Go client starved on its turns at handshakes

Fixed, for a balancer. It came with [the fix for handshakes that fed an overload](bug-overload-outlasts-heal.md), 9ecf8fe, and cost time but no answer.

**How it showed.** A client that could reach only a balancer sent 200 messages a second for 30 s over TLS, in memory, beginning with no connection.
The figures are the longest wait. The balancer was 200 ms away, and as far again from its node.

| | Before 9ecf8fe | With it | With the fix's first form |
| --- | --- | --- | --- |
| 64 hosts, nothing wrong | 0.9 s | 7.5 s | 1.3 s |
| 256 hosts, nothing wrong | 0.9 s | 18 s | 1.3 s |
| 256 hosts, every third handshake hangs | 1.3 s | 40 s | 1.7 s |
| 3 hosts, a connection is closed after each answer | 1.4 s | 154 s | 2.8 s |
| The same, with an outage of 7 s | 16 s | 166 s | 12 s |

The first four figures of the last column are with only the first of the two changes.

**Causes.**

1. There is a sender for each host, but the turn was the node's, and a balancer is one node. The batches of all senders timed out in its queue, and their retries kept that long.
2. A sender starts no batch while one has no connection, and pacing cut each batch to 16 after an outage. If every batch needed a handshake, that let 16 messages through for each, too few for the window ever to grow.

**Fix.** Both changes apply only to a seed that the routes do not name, which is how a balancer looks.

1. Each sender's first attempts take their own turns there, and so do its retries (`lane` in [dial.go](../client/dial.go)). `TestBugAllSendersQueueForABalancersHandshakes`
2. The time that messages waited for a connection counts towards their pace, so they leave together, as far as the window allows. `TestBugEachHandshakeLetsOnlyAFewThrough`

**Cost.** A client behind a balancer may have two handshakes under way for each host, where it had one in all. Such clients were not tried on overwhelmed cores.

**Tried, and dropped.** The first form applied both changes to every node. That gave back much of what 9ecf8fe had won: in four pairs of runs of `overload_outlasts_heal.sh`,
the larger side had served after 20, 59, 39 and 26 s, against 10, 12, 10 and 11 s beside them. We did not find out which change did it. Two handshakes at once for retries gained nothing.

**What is left.** By reading, the first cause remains for a far client of a large cluster that reaches just one node, by the address that the node advertises.
The second remains if an advertised address leads to a proxy that closes each connection, or with a `Config.Transport` that keeps none. Neither was run.
