# The port for peers never waits

**The problem.** A full lobby gave each stranger who had sent a byte a second, and so admitted 1,024 a second. Behind 3,000 from many addresses, a restarted node waited longer than the 1.2 s for which it dials.

| Option | Result |
| --- | --- |
| A shorter grace for an address with over its share (as released) | Sixteen addresses get round it. |
| Close the oldest at once | No wait, but a flood pushes a peer out before it has answered its challenge. Not built. |
| Keep the roster's addresses out of the lobby altogether | A process without the key on a node's own machine could then use up all descriptors. Not built. |
| **Two queues in one lobby** | No wait, and the same bound on descriptors. |

Strangers make room first. Callers from the roster's addresses do so only while they hold over half of the places. Within a queue, a silent one of the older half goes before the oldest. In the test, a peer waits for no time behind 3,000 strangers, and outlasts 3,000 more.

The roster has host names only as hashes of an address and a port, so the node hashes each caller's address with the roster's ports.

**Cost.** A node that is not yet in the roster, or calls from another address than it advertises, is a stranger. A flood can push it out, and it must dial again. So can a speaking flood from a member's own machine.
