# A Python or TypeScript client was slow to find a node again

`client_is_slow_to_find_a_node_again`.

**Who found it.** One of our testers, by reading.

**How it showed.** A client had been given one address, and that node died. The other two were then down, or paused, for 50 s. Once they served again, the client's sends took another 20 to 36 s to get through.

**The cause.** A node that has failed gets no calls until it passes a probe, and the gap between probes grows to 30 to 45 s. That suits addresses that are out of reach for good, as behind a load balancer.
With no node up, calls try only the addresses that the client was given. If those are gone, they wait for that probe.

**The fix.** While no node is up, each is probed after 2 s at most, as in Go. The order is drawn, so that nodes that hang cannot take all eight places for probes. Sends now get through within 3 s of the cluster's first answer.

**Tests.** "a node is soon found again while none is up", in both.

**Cost.** During an outage, a client with calls waiting sends each node a small request every 2 s. While some node is up, another's return can still go unnoticed for 45 s, in which its actors' calls take one hop more.
