# The Python and TypeScript clients find the host, and batch

**Problem.** [These clients](86-clients-in-other-languages.md) kept to one node and made a request for each message. On five
nodes, four messages in five were forwarded, and each paid for a request of its own at both ends.

Every figure is from five nodes with TLS, fresh data and uneven keys, with every answer checked, on a 32-core machine that was
**very busy** (load averages of 28 to 140). Three runs are given in order. The ratios can be trusted more than the rates, and
the tails least. The tool is `test/clients/measure`, and the runs are in [clients.jsonl](../../bench/results/clients.jsonl).

## The result

256 callers in one process, each waiting for its answer; old and new in turn.

| | Sends a second, old | New | The cluster's CPU a send in µs, old | New |
| --- | --- | --- | --- | --- |
| TypeScript | 1,550, 1,977, 1,597 | 9,130, 14,116, 8,472 | 1,819, 1,799, 1,281 | 532, 552, 389 |
| Python | 752, 664, 1,037 | 1,143, 1,873, 1,874 | 1,100, 1,408, 1,520 | 727, 627, 711 |
| Python, kept to one core | 2,562, 3,682, 1,249 | 6,072, 5,669, 3,715 | 617, 658, 1,282 | 324, 401, 335 |

At a modest rate there is little to batch, and a hop on loopback is short, so **no gain in latency is shown**. In turn at 500 a
second, the machine's stalls decided Python's p99: 37, 14 and 6 ms before, and 460, 9 and 68 after. The cluster's CPU fell by 5 to
15%. So we ran both clients at once against one cluster on a tmpfs, at 300 a second each, where they meet the same stalls:

| p99 in ms | Old | New |
| --- | --- | --- |
| TypeScript | 911, 3.9, 6.0 | 12.2, 4.3, 5.7 |
| Python | 88, 53, 16 | 197, 51, 16 |

Asked for 1,000 a second in an open loop at a load average over 110, neither Python client kept up, and the new one did worse:
661 to 692 a second against 742 to 795. We did not find out why.

## Finding the host

As in Go, the routes are a hint, and an advertised address gets no call until it has answered a probe with the right cluster id.
That one rule also covers a load balancer: the probes fail, and calls go by the given address. Sends are grouped by host even
then, so a dead host holds up only its own actors. The table is fetched only after 32 requests, so a script that sends one
message does no more than before. The three clients' hashes are held to [one file](../../clients/testdata/slices.json).

Is it needed, given batches? One of the five nodes was paused under 300 sends a second:

| | Sends of 3,000 that took over 250 ms, TypeScript | Python | The cluster's CPU a send with 256 callers, TypeScript |
| --- | --- | --- | --- |
| Routes and batches | 134, 121, 115 | 128, 116, 126 | 532, 552, 389 |
| Batches, all by one node | 228, 261, 573 | 231, 705, 238 | 338, 302, 301 |
| The old client | 996, 137, no result | 74, 102, no result | 1,819, 1,799, 1,281 |

**A wrong guess:** that routing would be the cheaper. With one saturated caller and five nodes, larger batches save more than the
hop costs. We keep the routes because a batch that mixes hosts waits for the worst of them, and in a large cluster nearly every
batch would. They have a price: a send to a paused host now waits out its 2 s of silence, and the slowest took 3.1 to 3.5 s. Where the
old client's own node was not the paused one, the slowest took as little as 1.4 s.

## When a request leaves

Go lets four requests go at once, and then lingers. Here there is one rule: requests are spaced by a gap for each one that is still
under way. An idle client waits for nothing, and a silent node gets some 60 requests in 2 s and not one for each send.

| The cluster's CPU a send in µs, 256 callers kept to one core | Python | TypeScript |
| --- | --- | --- |
| Routes, and no batches | 1,565, 1,011, 1,836 | 2,539, 2,902, 3,253 |
| No gap: only what is ready at that moment | 1,656, 1,408, 1,426 | 1,826, 1,933, 1,956 |
| **A gap of 1 ms** | 582, 621, 581 | 758, 626, 614 |

Against 1 ms, a gap of 4 ms saved the cluster another 11 to 28% in TypeScript. But its p99 with 256 callers was worse in each pair (74, 44 and
131 ms against 69, 36 and 75), and every slow request under way would delay the next by four times as much.

In Python the first sender of a batch posts it for the others, so sending needs no thread of ours.

## A stuck actor

A batch is answered when its slowest send is. We could have sent each message again alone after a while, but that doubles the load just when a
node is slow. Instead the node is given 0.5 s for a batch of first attempts, or eight times what the last took. It then answers the
rest, and only the stuck send is tried again, among other retries and with the full 1.5 s. Beside 32 callers, a handler that sleeps for 3 s was sent to once a second:

| The slowest other send, ms | Python | TypeScript |
| --- | --- | --- |
| 1.5 s for every batch | 1,535, 152, 1,522 | 1,498, 1,460, 1,463 |
| **0.5 s for first attempts** | 508, 546, 488 | 700, 507, 494 |

A send with too little time left for a batch goes alone, and so does one of over 64 KiB. If a batch is turned down as a whole with a 4xx
other than 429, as by a proxy that knows only the actors' paths, each send goes alone and gets its own verdict.

## Not done

One message is still in flight to each actor, so one actor's rate is as it was. There is no circuit breaker for a shard without a majority.
Nothing was measured on more than five nodes. A moved shard is noticed only at the next fetch of the table, and is forwarded until then.
