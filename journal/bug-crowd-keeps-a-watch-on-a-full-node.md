# A crowd keeps a watch on a full node

`crowd_keeps_a_watch_on_a_full_node`. It broke P59 and P78. Nothing was lost.

**Who found it.** One of our testers, who attacked [the limit on hanging up](bug-refused-watches-stop-a-clients-sends.md).

**How it showed.** A full node was refusing 600 watches of another program. A lone watch that reached it through a balancer got nothing in 20 s, though two nodes were empty.

**The cause.** The node ended only two refused connections a second, and all clients shared those. To end them all had stopped clients' sends.

**The fix.** It also ends a connection on which it refuses the same watch twice in a row. That is at once for a lone watch, and rare where many share connections. The tester's script now sees the turn.
A TypeScript client with 1,500 refused watches lost 20 connections in 5,497 refusals, and all 20 of its sends got through, over plain HTTP.

**Test.** `TestBugWatchStaysOnAFullNode`.

**Cost.** A refused watch that has a connection to itself takes a handshake at every second try.
