# Behind a balancer, a watch kept asking a node that had no room

`watch_stays_on_a_full_node`. It broke P59 and P78.

**Who found it.** One of our testers.

**How it showed.** One node had all the watchers that it takes, and the others none. A client that reached only a TCP balancer got that node's 429 again and again.

**The cause.** The answer said to try another node, and left the connection open, so each retry took it again. The other answers that say so already end theirs.

**The fix.** This one does too, [up to twice a second](bug-refused-watches-stop-a-clients-sends.md). The tester's script now sees the turn, in Go and in Python.

**Test.** `TestBugWatchStaysOnAFullNode`.

**Cost.** Up to two more handshakes a second at a node that is full.
