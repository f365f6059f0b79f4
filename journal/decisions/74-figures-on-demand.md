# Figures only while somebody looks

The console and the doctor need every node's figures, and a cluster of 300 must not pay for them all day.

| Option | Verdict |
| --- | --- |
| Put them in gossip | Paid for always, by all. Not built. |
| The browser asks each node | It must reach and trust 300 origins, and the content policy could no longer say `'self'`. Not built. |
| Require Prometheus | The console would be empty under `parcelwise dev`. Not built. |
| **The node that is asked asks the rest** | Chosen. One call to each node, shared by all viewers for 750 ms. |

A node answers from its own Prometheus registry, by subtracting its previous reading. That put no new counter on the path
of a send, and the console cannot disagree with a dashboard. Histograms travel whole, because the mean of the nodes' p99s
is nobody's p99. The price is that there is no history: plots begin when the page is opened.

A shard's host is the node that *says* it hosts it, under the highest token, and not the one that gossip would choose. On
27 real nodes the shards had passed to new hosts 1 to 2 s before gossip called the old one dead, so a map drawn from gossip
would have shown a failover late.

Hot actors are the one figure that needs code in a turn: a Misra-Gries tally of 512, which is on for 10 s after a look.

## What it costs

| | Measured |
| --- | --- |
| The tally, off and on (`go test ./internal/host -bench Heat -cpu 1`) | 4.7 ns and 246 ns a turn |
| An idle node of three, unwatched and watched each second, over 20 s | 28 and 31 ms of CPU a second |
| One picture of 27 nodes and 256 shards | 49 kB |
| `keelhaul bench --rate 10000 --duration 6s`, three times unwatched | 432, 545, 443 µs an event |
| The same, watched | 440, 464, 687 |

The last two rows show only that the machine, at a load near 60, was noisier than the effect.

Not measured: a look at 300 real nodes. Under virtual time, 200 viewers at two of 300 nodes cause one reading on each. The
picture grows with nodes and shards, so expect some hundreds of kB a second for each open console there.
