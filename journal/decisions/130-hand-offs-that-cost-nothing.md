# Hand-offs between goroutines, and followers that apply in bulk

**Problem.** A send crosses eight goroutines on its leader and five on a follower, and we took that for much of its [cost](128-where-an-event-goes.md). So we built the designs that remove hand-offs, without
their safeguards, to see the most that each could gain.

| Design | Commit | What it would have had to solve |
| --- | --- | --- |
| Appends and acknowledgements are written to the socket by the goroutine that has them | `744527b` | A peer that does not read would block a group, under its lock. |
| The host applies and answers on the connection's reader | `744527b` | A read of the disk, or a stalled memtable, would hold up that peer's heartbeats. |
| One goroutine writes, fsyncs and acknowledges a round | `e4c93b6` | A leader could no longer answer ahead of its own slow disk. |
| A follower does all that on the connection's reader | `e4c93b6` | A stalled disk would hold up heartbeats. |

The first two, on three nodes with 32 cores of a busy machine, at 800 events a second by plain HTTP:

| | CPU an event, µs | Context switches |
| --- | --- | --- |
| With the hand-offs | 1,825, 1,992 | 35, 36 |
| Sending at once (another run met a stall of the disk) | 1,899 | 35 |
| and applying at once | 1,857, 1,961 | 37, 35 |

The other two, on the log of our own, where the fsync runs on the goroutine that waits for it. Three nodes at 800 events a second, in turn, on the same busy machine:

| CPU an event, µs; context switches | A core each, by the Go client | 32 cores and no timer slack, by plain HTTP |
| --- | --- | --- |
| With the hand-offs | 1,173-1,290; 24 | 2,773, 2,774; 51 |
| One goroutine for a round | 1,219-1,264; 25 | 2,663, 2,689; 49 |
| The follower's reader does it | 1,129-1,291; 25 | 2,460, 2,630; 50 |

While others kept that disk busy, the last fell seconds behind in three runs of three (a median of 1 to 5 s, against 30 to 53 ms), since it fsyncs each append by itself.

**None is in.** The best saves nothing on one core, and 5 to 11% on many. Our guess was wrong because a hand-off is not a wake-up. On one core it is a switch inside Go, and it is what lets messages share a packet. On many, Go wakes one other thread for a whole chain of them.
What wakes a thread is a packet or the end of an fsync, and those were as many as before. Nor is there a packet that only announces a commit: that news already [rides on the next append](../../internal/replication/feed.go).

## Followers apply in bulk

That one stayed (`internal/replication/lazy.go`). A follower learns of a commit from the next append, and used to apply it just when that append's fsync was awaited. It now lets committed turns gather
until its next tick, or until the node has 16 KiB of them. Splits, changes of membership, the directory, a replica that is catching up and one that loses its leader do not wait. Reads never go to a follower.

| One host for three one-core machines, 800/s | At once | In bulk |
| --- | --- | --- |
| CPU an event without batching, µs, four sets in turn | 904, 828, 803, 838 | 850, 768, 761, 765 |
| With batching, three sets (in bulk: two runs each) | 705, 781, 821 | 718-799, 734-790, 750-765 |
| p99 in those, ms | 21, 23, 18 | 13-14, 13, 10-21 |

So it saves 7% where entries come singly, and nothing that we could measure where they come in batches. The limit is for the whole node, and small, because a tick's worth of a busy node's entries would be 10 ms of work in one piece.
