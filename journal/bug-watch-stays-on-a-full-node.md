# Behind a balancer, a watch kept asking a node that had no room

`watch_stays_on_a_full_node`. It broke P59 and P78.

**Who found it.** One of our testers.

**How it showed.** One node had all the watchers that it takes, and the others none. A client that reached only a TCP balancer got that node's 429 again and again.

**The cause.** The answer said to try another node, and left the connection open, so each retry took it again. The other answers that say so already end theirs.

**The fix.** This one does too. The tester's script now sees the turn, in Go and in Python.

**Test.** `TestBugWatchStaysOnAFullNode`.

**Cost.** Each retry of a watch that finds no room takes a handshake.
