# Workers that cannot fork

## The problem

A failed worker may cost other actors 0.5 s. [Python's](432-a-worker-that-fails.md) are forked, and Node.js has no fork. Parcelwise takes 0.19 s to load, of which Node.js alone is 0.08.
And a provider in an endless loop outlived a node that was killed.

## The delay to others

The longest wait of any other send, in ms. Three nodes, their workers and `keelhaul bench --rate 4000 --distribution uniform` shared 8 cores of a quiet machine, with Node.js 24. Three runs; no answer was wrong.

| Fault | Starts side by side | One start at a time |
| --- | --- | --- |
| None | 25-31 | |
| One exit | 41-57 | |
| One hang | 190-257 | |
| One leak of 600 MiB | 187-222 | |
| Six hangs at once | 1,827-2,261 | 2,261-2,621 |
| 25 exits at once | 3,834-4,325 | 5,243-5,439 |

**One failure keeps the bound, and a burst misses it.** On four cores of a busy machine one exit cost 180 ms, one hang 245, and two leaks at once 502. With two such clusters on those cores, one hang cost 1.4 s.

The node held a lock through each start, which only a template needs. Without it a burst is 6 to 28% shorter, and on four cores no shorter.
I took the 2.2 s for a bystander that waits out the turn's limit. A trace on four cores showed no such thing. Five of the six fell on one node, and once the two spares are gone, each hang costs 0.15 s to notice and 0.3 s to start another worker.

| Option, not built | Why not |
| --- | --- |
| More spares | They move the limit, at a process each |
| Have `process.exit` throw | It would pass this measurement, and do nothing for a native crash or a full heap |
| Interrupt a slow step inside its worker, and keep the process | The likely cure for hangs. The protocol has no answer that says "repeat me alone" |

## Ending with the node

Node.js learns that a pipe has closed only by reading it. At first a thread took over the read of the next byte during a slow turn. That could not serve providers, whose frames the event loop reads.
Now every started worker has the socket that only a template had, and a thread waits for its end. That is 17 lines for 51.
A shell that waits instead would be cheaper, and would leave a zombie for each worker where the node is a container's first process. The parent's id is no sign, since a shell may stand between.

## Speed

`TYPESCRIPT=1 SECS=4 SERVER_CPUS=0-11 LOAD_CPUS=16-23 bench/peers/run.sh`, three runs in turn on a quiet machine, with Node.js 24 for both and no `fill`. Only Keelhaul has TLS. No answer was wrong.

| Thousands a second | TypeScript | Restate 1.8.1, SDK 1.18.4 | Go |
| --- | --- | --- | --- |
| HTTP, uniform keys, 1,024 callers | 62.1, 63.0, 61.9 | 5.0, 5.9, 5.7 | |
| HTTP, Zipf keys, 256 | 31.1, 38.0, 38.8 | 1.4, 1.6, 1.5 | |
| HTTP, one key, 16 | 5.6, 5.6, 5.6 | 0.21, 0.26, 0.20 | |
| Go client, uniform keys | 89, 106, 77 | | 230, 230, 237 |

Restate's second run has one request and one answer for each call, which was its best, and the others stream.
The aim of ten times its rate is met, narrowly on uniform keys: 10.4 times, our worst run against its best. **Half of Go's rate is missed,** at 33 to 46%, with a p99 of 336-383 ms against 68-99. I did not profile that.
