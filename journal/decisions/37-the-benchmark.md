# The benchmark

**Problem.** Every later version is judged by this tool, so it must not flatter, and must not be the bottleneck.

**Knowing the answers.** Reading every actor before a run would give a baseline, but would also warm the actors, and at two
million take longer than many runs. Fresh keys need no baseline, and with each machine owning its keys, the reply to every
event is known before it is sent. The price is that active shipments come on top of the stored population, and that
of a cold actor we know only that its stored event must be counted.

**Leaving on time.** Latency counts from when an event was due, so a late start is blamed on the cluster. Pacing 2,000
events a second, two runs on a busy machine:

| Lateness | p50 | p99 |
| --- | --- | --- |
| `time.Sleep` | 533, 543 µs | 1.7, 2.0 ms |
| `nanosleep` | 98, 79 µs | 2.3, 0.6 ms |

Half a millisecond is a large part of a commit, so on Linux it is `nanosleep`.

**Its own cost.** Against a server that only counts, one part made 212,000 to 240,000 events/s for 7.6 to 7.8 µs of CPU each,
client and checks included. The client alone (`BenchmarkGo`) went from 8.7 to 6.4-6.9 µs when `encoding/json` was
replaced for checking bodies and reading answers.

That is not a guarantee. Asked for 200,000/s on a machine that it shared with the nodes and much else, it made only 50,000/s,
with its window far from full, and the table blamed the cluster. A trace showed its one goroutine waiting for a processor
and for the client's lock. The table now shows how much of the latency passed before an event left.

**What it found in the client.** Saturated with Zipf keys, the p99 was 1,663 ms at 38,000 events/s: the busiest shipment
was limited to 256 messages in flight. With 1,024 it was 430 ms at 50,800/s (one short run each, on a busy machine).

**Charges and timers** are timed from the histories afterwards. Polling accounts during the run would add load,
and measure the polling interval. This way costs nothing meanwhile, but leaves out the last commit and trusts the nodes' clocks.
