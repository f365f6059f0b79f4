# A flood could push a new node out of the port for peers

`flood_pushes_out_a_new_node`

**Who found it.** A review, from the journal.

**How it showed.** In a test of the lobby, 3,000 speaking callers from one address closed the connection of a node that was not yet in the roster.

**The cause.** Such a node is a stranger, and a full lobby closed the oldest stranger, whoever had filled it.

**The fix.** It closes the oldest from the address that holds most places, if that is over four. A network of IPv6 counts as one address.

**What failed on the way.** To admit the addresses from which a sealed packet has come was not built. A stranger can replay such a packet from its own.

**What is left.** A flood from over 250 addresses, or from the node's own, can still push it out, and it must dial again. Floods are not defended against.

**Test.** `TestAFloodFromFewNetworksPushesOutOnlyItself`.

**Cost.** A full lobby looks at all its guests for each caller.
