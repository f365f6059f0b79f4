# One client's ceiling

## The problem

One `keelhaul bench` sent 115,000 events a second whatever its window, and two sent 200,000 ([247](247-the-new-engine-measured.md)). So `make bench` measured the load, and hid every gain of the nodes.

## Finding it

`bench/hollow` answers as three nodes would after 2 ms, and does next to nothing. Against it the load still made only 119,000 to 129,000 a second on 32 cores, with its window nearly empty. On four cores it made 140,000 to 150,000.
More cores made it slower, so we looked for what they share. Each event took the client's one lock, which an answer holds for hundreds of events, and then the locks of the ledger, the meter and the window's channel.
On four cores the one source already slept at the client's lock for a quarter of its time.

## The options

| Option | Verdict |
| --- | --- |
| Several clients within one, by the hash of the actor | Not built. Each would make its own batches, and thin batches are what costs the nodes most. |
| One goroutine that owns the client's state | Not built. A lone caller would pay for two more wake-ups. |
| **An inbox, used only while the client is busy** | Chosen. Callers append to it, and whoever next has the lock takes all. That is an answer, every 128th caller, or a timer of 0.5 ms. |

The inbox opens above 32,000 messages a second with at least 256 unanswered, so a lone caller never meets it. It closes near `MaxPendingBytes`, where every message takes the old way.
In the load, the ledger got a lock for each of 256 stripes, the meter gathers its samples, and the window is a counter. Every answer is checked as before. We did not measure the client's part and the load's apart.

Above 25,000 a second a source now sleeps for 0.2 ms at least, and not for each event. That counts in the latency.

## What it gained

32 cores, in alternating runs. The host was noisy, so the time that it stole is given.

| | Before | After |
| --- | --- | --- |
| Stolen, s | 443, 1, 146 | 574, 105, 7 |
| Against `hollow`, thousands a second | 124, 119, 129 | 199, 321, 337 |
| `make bench` saturated, thousands a second | 56, 111, 91 | 46, 134, 174 |
| Its CPU an event on the nodes, µs | 198, 143, 145 | 206, 131, 116 |
| Its p99, ms | 553, 69, 108 | 836, 200, 145 |

The p99 at saturation has risen because the window of 8,192 is now full.

## The second step: less under the lock

What was left under the lock was mostly cache misses, in two maps and a line. A message now brings its line and its actor's hash with it, and the first of a line enters only one map.
On four cores the time under the lock fell from 1.7-1.8 µs an event to 0.8-1.2, in two profiles of each.

A second sitting on 32 cores had this step and the next together. The next is for thin requests, which a saturated client seldom makes.

| | Without both | With both |
| --- | --- | --- |
| Stolen, s | 225, 356, 45 | 354, 262, 40 |
| Against `hollow`, thousands a second | 296, 237, 411 | 358, 271, 446 |
| Nine nodes at 60,000 a second: CPU an event, µs | 239, 191, 235 | 205, 199, 228 |
| Their p99, ms | 114, 700, 21 | 138, 242, 15 |

The ceiling rose in each pair, by 9 to 21%, though the ranges overlap. **The aim of 500,000 is missed.** The window is full, so the limit is in the client's answers or in `hollow` itself; we have no profile from 32 cores.
On four cores the load costs 7 to 8 µs an event when saturated, and 11 to 13 at 100,000 a second, where `net/http`'s cost for each request weighs more.

## Not kept: spacing thin requests

With a steady stream under way, a host would get a request only every 2 ms. The last two rows above are its trial. The quiet pair favours it, and the others show only the noise.
So we reverted it. Its commit is "Space a steady stream's thin requests", and it deserves a quiet machine.
