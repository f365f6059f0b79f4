# A node that could dial all never said that it had caught up

`tunnelled_peer_is_never_caught_up`.

**Who found it.** One of our testers.

**How it showed.** n1 could neither dial n2 nor gossip to it, while n2 dialled n1 well. After a reboot n2 never passed `/readyz?caught_up=true`, so a rollout would have stopped there.

**The cause.** A node whose peer comes through a tunnel waits until it has a path back. It took the direct path for none.

**The fix.** A direct handshake since the tunnel came in is such a path. It also ends the search, which dialled the peer every second.

**Test.** `TestBugTunnelledPeerIsNeverCaughtUp`.

**Cost.** None.
