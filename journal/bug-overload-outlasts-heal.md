# On overwhelmed cores, a split costs far more than 15 s

`overload_outlasts_heal`. **It is open.** It costs time; no answer is known to be wrong.

**How it shows.** [overload_outlasts_heal.sh](../test/bugs/real/overload_outlasts_heal.sh) has 16 nodes and their clients share two cores, at 1,000 events a second, and splits them for 15 s.
In two runs of two, of 95 and 109 s, the larger side had all served after 55 and 81 s, and every shard 27 and 55 s after the heal. It depends on the machine's speed, so it is marked `sometimes`.
So starved a drill may report other violations too, since it [cuts late](159-splits-on-saturated-cores.md#what-a-starved-drill-gets-wrong) or cannot collect the journals.
It first showed with 300 nodes on 24 cores: 26 s after the heal, and 85 s for the larger side. `4401034` misses the first as well, with 25 s. [159](159-splits-on-saturated-cores.md) has all the runs.

**Its reports of `minority`.** We dated the cut by the kernel in [13 more runs](159-splits-on-saturated-cores.md#against-the-true-time-of-the-cut). Three reported `minority`, and their cuts were 1.6 to 3.0 s late.
By the true time, the smaller side's last recorded turn in any run was at 3.95 s, it served no request made after 5 s, and each of 9,756 fees was charged once.
Some answers to earlier requests were noted after 5 s. Where the nodes logged them they had been written by 4.22 s; one recorded answer, at 7.78 s, was not logged. The two reports that prompted this left no record to check.

**Cause, as far as we know it.** The waits rise to tens of seconds when the load begins, before any fault, and the heal adds a backlog. The same load is served in time by 12 nodes on four cores.
Clients and nodes hold thousands of connections, so we suspect that attempts which time out, and the handshakes that replace their connections, keep the cores full. We took no profile.
It is kin to [`heal_with_backlog`](bug-heal-with-backlog.md), but here even a client with a light load waits.

**Tried, and dropped.** Clients that take no detours. In two pairs of runs with 48 nodes, all had served 39 and 20 s after the heal, against 53 and 25. That still misses,
and would bring back [a fixed bug](bug-go-client-waits-behind-bad-links.md). To take a detour only while the other nodes answer promptly might keep both; we have not tried it.

**Meanwhile.** Leave processors to spare, and keep the clients off the nodes' cores.
