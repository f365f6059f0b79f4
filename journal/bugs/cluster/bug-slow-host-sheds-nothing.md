# Beside busy peers, a slow node shed no hosting

`slow_host_sheds_nothing`. It cost only speed, and broke P49.

**How it showed.** The audit's plan `slow-host` confines a node to one processor beside two busy loops, and gives it a minute to shed hosting.
In [the check](../../decisions/157-the-promises-checked-with-several-faults-at-once.md) it shed nothing in one run on two cores and one on three, and took 15 to 45 s in three others.

**Cause.** We logged the samples that the directory's leader takes. On two cores with nothing else to do, for a minute in which nothing was shed:

| | Threads waiting | Processors idle | Turns a second |
| --- | --- | --- | --- |
| The confined node | 1.5 to 2.2 | 0 | 180 to 230 |
| The busier of its peers | 0.9 to 1.7 | 0.24 to 0.41 | 110 to 150 |

It fell between the rules. It did not wait twice as long. Its lack of idle time was excused, because it hosted over a third more turns. But it was not relieved of those either,
since a difference of under 100 a second is not worth a move. The rules were the same at 4401034, so it was no regression. On three cores it waited 2.4 to 3.9 times as long, and shed after 12 s.

**Fix** (`internal/placement/health.go`). Up to 100 more turns a second no longer excuse a lack of idle time, if the node's threads also wait a quarter longer.

**Test.** `TestHostBalancer/cramped` has those figures, and a node that waits no longer and keeps its shards.

**The first case again,** once, on two cores with seed 1: the first shards were shed 15 s after the cluster was ready. That run failed another check: of 35,906 answers, one came 27 ms after its time-out,
on a new connection just after all nodes were killed. That looks like [`late_answers`](../clients/bug-late-answers.md), and was not traced.

**Cost.** A node with few but costly turns, no time to spare and waiting threads now loses shards where it kept them. They come back after the usual probation.

**What is left.** The plan's peers may use the confined node's processor too. With a compiler on the same two cores, all three waited alike (1.3 to 2.3) and had next to no idle time.
Nothing should move then, and nothing does, so the plan still fails on cores that are busy with other work.

**Attacked** by someone else, on the balancer alone. We gave three equal nodes a shard of 50 costly turns a second, which leaves its host no idle time and has it wait 1.6 times as long.
In a day that made 77 changes of host, where the old rule made none. The shard is returned and shed again after 90 s, 8 minutes, 32 minutes and then every two hours, and its stand-in sheds its own shards meanwhile.
The old rule made as many once the host waited 2.3 times as long. So the fix widens the range in which this happens, and the growing probation still bounds it. We kept it.

**That breaks no promise,** and so is no open bug. Each move is a planned hand-over, which loses nothing and is no failover, and [the documents](../../../docs/operating.md) give these very rules and waits.
