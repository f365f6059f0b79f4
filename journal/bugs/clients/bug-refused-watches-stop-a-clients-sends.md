# Refused watches stopped a client's sends

`refused_watches_stop_a_clients_sends`. It broke P78, and was in no release.

**Who found it.** One of our testers, who attacked [the fix for watches behind a balancer](bug-watch-stays-on-a-full-node.md).

**How it showed.** A TypeScript client had 1,500 watches for which the nodes had no room. All 20 of its sends then failed.

**The cause.** Each refusal ended its connection. The watches used up all that were kept, and the sends waited behind their handshakes.

**The fix.** A node ends at most two such connections a second. The sends now take 60 ms, as they did before.

**Test.** `TestBugWatchStaysOnAFullNode`.

**Cost.** A crowd of refused watches leaves a full node behind a balancer only two connections a second.
