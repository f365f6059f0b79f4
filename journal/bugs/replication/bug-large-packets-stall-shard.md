# A leader whose large packets were lost stopped its shard

`large_packets_stall_shard`

**How it showed.** One node's link lost its full-sized packets. After one large message its shard committed nothing more, though two replicas of three were sound.

**Cause.** Followers fetch a large entry on the connection for calls. Heartbeats have their own, so the followers stayed loyal and the leader thought its links prompt.
A smaller entry is pushed, and blocks the heartbeats, so there the followers did elect another. But the bad node was then a perfect follower, took the shard back, and lost it at the next message.

**Fix** (`internal/replication/limp.go`). A leader counts how often it serves a follower the same piece. If no quorum is left without those that have asked three times (five, if either end is starved),
it limps, and steps aside. Time alone would not do: a slow disk or a narrow link takes as long, but asks once.

It then declines the shard, in its answers to heartbeats, for 30 s, doubling to 16 minutes. So does one that twice in a minute loses the lead with large appends unacknowledged. It still stands in an election.

**Tests.** `TestBugLargePacketsStallShard`, `TestHostThatLosesLargePacketsHoldsNoSendUp` (the longest wait is 6 s) and `TestLargeEntriesOnSlowDisksMoveNoShard`.

**Cost.** Hosting stays uneven for up to 16 minutes after the link is mended, and for 40 s after a busy host is cut off or paused twice in a minute. While the fault lasts, each new trial stops the shard for some seconds.
An existing field is now set in one more kind of message.

Packets that are lost on their way to the host have [a fix of their own](bug-large-packets-never-reach-host.md).

**Attacked.** With five replicas, one of them down, or two with the fault, and messages of 2 kB and 500 kB, no send waited for over 6 s. A follower with the fault delays nothing.
With one of three down and the fault on another, large messages wait until it is mended, and are then served within 2 s.
