# Clients tried each idle connection to a hung node

`idle_connections_lead_to_a_hung_node`. It broke P26.

**Who found it.** One of our testers.

**How it showed.** Clients reached the cluster through a TCP balancer, and had made 100 reads at a time. The node behind it was paused, and the balancer led new connections to another. The next send took 30 s in Go, and ended in `Unknown` after 50 s in TypeScript with `trusting`. Every earlier release has it.

**The cause.** An attempt that met silence closed only its own connection. The retry and each probe took the next idle one, which led to the same node. Python already closed them all.

**The fix.** After silence, Go and TypeScript close those connections to that address that have been idle since the attempt began. The send now takes 1.5 and 2.2 s.

**Test.** `TestBugIdleConnectionsLeadToAHungNode`, and in TypeScript "after silence, the connections that were idle are not tried one by one".

**Cost.** After silence, the next burst opens its connections again. A transport or a `fetch` of the caller's own keeps its connections as it sees fit.
