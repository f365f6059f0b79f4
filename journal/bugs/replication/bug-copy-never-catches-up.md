# A large, busy shard was copied again and again

`copy_never_catches_up`

**How it showed.** A newcomer that took entries five times as fast as they came installed one snapshot after another, and never voted.

**Cause.** The log that gathers during a copy was kept for only 10 s after it. If more than the replica's share was left then, the leader dropped it and began again.

There was a second waste. A new replica gets its snapshot when it says that it is missing, and Raft does not hear of that. If the log had been truncated
since the replica was added, Raft asked for another snapshot as soon as the first was installed.

**Fix.** The 10 s begin anew whenever the replica is closer to the log's end than it has been (`catchUp` in `internal/replication/truncate.go`). And if Raft asks for a snapshot
for a replica that has just had one and has applied up to the log's start, it is made to probe instead (`copyIfNeeded`).

**Tests.** `TestBugCopyNeverCatchesUp`, which also wants exactly one snapshot, and `TestLogIsNotKeptForAReplicaThatDoesNotGain`.

**Cost.** The leader's log stays above its share for the whole catch-up. If another replica is down meanwhile, none of it is dropped until then. No format changed.

**What is left.** A replica that is slower than the writes cannot catch up. The gain is counted in entries, not bytes. A change of leader may cost another snapshot.

**Attacked.** Writes that came in bursts broke it: at half of what the link carries, 13 MB every 25 s, the newcomer needed over 10 s to make up for each, and was copied again.
Now a replica that answers has as long to reach a new least lag as its snapshot took (`TestCopyCatchesUpThroughBursts`). The log may thus be kept for that much longer.
