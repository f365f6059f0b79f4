# A gateway answered 503 for ever after a host had lost power

`dead_host_is_never_forgotten`

**How it showed.** A caller that allowed a second, and asked a gateway every ten, got 503 for ever, although the shard had long
had a new host. The Go client behind a load balancer is such a caller.

**Cause.** A route was dropped only if a call failed before its own deadline. A silent machine takes over a second to fail a
dial, and the transport forgets that failure after five. Gossip was never asked.

**Fix.** A call that ends unanswered at its deadline now drops the route and begins the search, which goes on without it. And a
route is not used once gossip has given its host up, unless the host itself claimed the shard after that.

The same caller was never served across a cut that gossip does not see, since each request waited for a direct dial before it
took the detour. A known detour is now taken at once, while a probe beside it checks the direct way and ends the detour.

**Tests.** `TestBugDeadHostIsNeverForgotten`, `TestBugRouteToDeadHost`, `TestARareAndImpatientCallerIsServed`.

**Cost.** One look-up in gossip's view and one in the detours for each request; not measured. After a time-out the shard's next
requests wait for one probe's round trip. After a heal the first request still takes the detour.

**Attacked.** An independent reviewer timed out calls to a host that was only slow. That [stalled its shard](../values/bug-time-out-stalls-sound-shard.md), and is fixed. No test failed when time-outs alone were made to keep the route, so `TestATimeOutAloneEndsARoute` was added, which does.
