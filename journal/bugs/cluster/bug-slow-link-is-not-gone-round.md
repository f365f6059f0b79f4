# A slow link was worse than a cut one

`slow_link_is_not_gone_round`.

**Who found it.** One of our testers.

**How it showed.** The link between two of three nodes carried 10 Mbit/s, or lost 15% of its packets. Mail between them fell behind without bound, and forwarded sends got 503, though both had fast links to the third.

**The cause.** A detour was looked for only when a call could not be sent, and ended as soon as one small probe passed directly.

**The fix.** When a call times out or takes over a second, the node pings its peer on the same connection. A ping waits behind the calls, but for no work. If it takes over a second both before and after one through a third node takes under half of that, requests go through that node for a minute.

**Test.** `TestBugSlowLinkIsNotGoneRound`. On real processes the slowest of 4,500 letters took 4 s on the narrow link, and 5 and 7 s on the lossy one.

**Cost.** At most one ping a second to a peer whose answers are late. While the link stays slow, each return to it delays some work for a few seconds. A host whose own network card is full may be taken for a slow link, and the third node then carries its traffic for nothing.
