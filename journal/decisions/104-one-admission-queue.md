# One admission queue

## The problem

Only HTTP handlers passed admission control. A request from another node, a timer, mail or a compaction became a goroutine at once, and from then on
nothing could order or refuse it. Each symptom had been given a limit of its own, until there were 46 mechanisms. Under `keelhaul drill flood`, on a busy machine, that code kept
54 to 93% of its rate by HTTP, a light caller's p99 was 0.7 to 10 s, batches mostly got 503 and not 429, and there were up to 18 changes of host in a run.

[docs/overload.md](../../internal/admission/doc.go) describes what replaced them. This entry is about how a node can know that it has time for more.

## How to tell that the processors are free

| Signal | Verdict |
| --- | --- |
| A limit on requests under way | It counts waiting for a disk or a peer as load, so a failover looks like a flood. Not built. |
| Go's scheduler latency metric | A sampled histogram, which says after the fact that goroutines were late. Not built. |
| `runtime.Gosched` as a clock | The old turnstile. A goroutine that yields is back before the sockets are read, so heartbeats starved while it saw no queue. |
| A byte through a pipe, read by way of the network poller | Chosen. Go polls when it has nothing left to run, so the byte arrives when all earlier work is done and the sockets have been read. |

## What the runs showed

Three nodes with a core each, TLS on, and floods of batches unless it says otherwise. Each figure is of one run, and like runs differ by a quarter.

| Variant | Saturation, a second | Light caller's p99 | |
| --- | --- | --- | --- |
| Rounds of 8 ms | | 4,271 ms | Probably because Go also polls by itself every 10 ms, which ends a round early. |
| Rounds of 3 ms | 18,000 | 358 ms | |
| And an idle flow's first task starts at once | 18,000 | 127 ms | Kept. |
| And an fsync gives up its processor at once | 16,000 to 24,000 | 95 to 175 ms | Kept. On one core, every round had included a sync. |
| `GOMAXPROCS` of 2 or 4 on the one core | 25,000 to 30,000 | 204 to 6,132 ms | The kernel's queue is then the backlog, and the pipe cannot see it. |
| Rounds of 1.5 ms, or yielding to the kernel, or no group commit | half or less | 59 to 111 ms | |
| A quantum of up to 4,096 | | 2 to 6 s | Cheap work, such as refusals, raised it, and the next real work flooded the node. |

**The light caller's 50 ms is missed.** A send takes some ten steps on three nodes, and on a saturated core each waits for about one round. To pass them all it would have to be
marked through Raft, the log and the applier, which batch it with the flood's turns. Shorter rounds get near only by giving up the batching that the throughput comes from.

## Handshakes

Floods of single requests first kept only 60 to 77% of the rate, with a p99 of 5 s. A caller whose requests are slow opens more connections, and each handshake was work that passed no queue.
We first made a handshake wait after its first message (f4129da). That was worse, 32 to 58%: waiting connections lost their place in the lobby, and their callers dialled again.
Now the loop that accepts waits, and the rest stay in the kernel. Four such floods kept 91 to 120%, and three on the final code 81 to 96%.

## Retry-After

It first rose to 4 s. At full size the slowest machine was still working off its backlog 13 s after a heal, and a caller that it refused then was not answered until 16 to 18 s.
A client may stay away for twice what it is asked, so the most is now 2 s.

## What went

The turnstile, the shorter wait for predecessors while shedding, the host's three tiers of limits and its budgets for crowded and postponed messages, the timers' prompt and slow lanes,
and the journal's backlog limit. We did not switch these off one at a time first, as was done for [replication](106-the-follower-decides.md), [the client](107-a-client-that-is-told.md) and [mail](108-mail-that-is-pulled.md).
They were replaced together, under the same tests of slow actors and floods.

Two targets for idle nodes were withdrawn, and with them went the raw socket calls, the switching of `GOMAXPROCS` and the renewing of write buffers (6a76f67).
