# Refused watches of one actor stopped a client's sends

`refused_watches_of_one_actor_stop_sends`.

**Who found it.** An independent tester.

**How it showed.** A TypeScript client had 4,000 watches of one actor on full nodes, over TLS. A quarter of its sends timed out behind handshakes. No release had it.

**The cause.** A fix for [a watch that a crowd keeps on a full node](bug-crowd-keeps-a-watch-on-a-full-node.md) ended any connection on which the same watch was refused twice. It took all watches of one actor for the same.

**The fix.** That fix is undone. A node cannot tell one watch that asks again from many that are alike, and a limit for each actor would grow with the number of actors.

**Test.** `TestBugWatchStaysOnAFullNode`.

**Cost.** `crowd_keeps_a_watch_on_a_full_node` is open again.
