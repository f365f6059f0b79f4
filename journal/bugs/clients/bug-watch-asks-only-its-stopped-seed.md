# A watch asked only its stopped seed

`watch_asks_only_its_stopped_seed`.

**Who found it.** One of our testers, in an attack on [an earlier fix](bug-watch-skips-turns-behind-a-paused-node.md).

**How it showed.** A Go client had needed no node but its seed, which was then stopped. A watch without a position failed, though the client knew two nodes that were serving.

**The cause.** An advertised node counts as down until it has passed a probe, and is probed only when it is needed. The watch asked no node that was down. Python and TypeScript did the same.

**The fix.** All three fill their five places with such nodes. The request names its cluster, so no other can give a position, and a refusal from such an address does not end the watch.
Each node's attempts are repeated on their own, so an address that drops packets holds up no other's second try.

**Test.** `TestBugWatchAsksOnlyItsStoppedSeed`, and in the other two clients "a watch asks nodes that it has never needed".

**Cost.** Where the advertised addresses cannot be reached, each such watch tries up to four of them in vain. If they drop packets, a watch that no seed answers takes a few seconds to fail.
