# Larger entries

## The problem

With one HTTP request an event, a saturated node spent nearly twice the CPU an event that it
did with the Go client, and HTTP itself was only a fifth of the profile. The rest was flat:
Raft, wake-ups, commits to Pebble. 256 callers spread over 32 shards, each with two entries
under way, leave at most a handful of turns to an entry, and every entry has a fixed cost on three nodes.

## The rivals

All but the shard count are in commit `0521ef2`, behind `KEELHAUL_TRY`. They ran in turn on an
otherwise idle machine, three nodes on 12 cores, with
`SECS=3 bench/peers/run.sh keelhaul sat:zipf:256 open:zipf:5000 client:uniform`.
Each cell is the median and range of three runs, and no answer was wrong.

| | HTTP, Zipf, k/s | Go client, k/s | Its CPU, µs | p50 at 5,000/s | p99 |
| --- | --- | --- | --- | --- | --- |
| As it was | 35.7 (29.1-38.3) | 119 (107-131) | 96 (87-106) | 1.97 ms | 3.6 (3.0-4.1) |
| One entry in flight (`one`) | 38.7 (37.5-41.5) | 136 (126-143) | 84 (80-91) | 1.88 | 3.8 (3.5-4.1) |
| Pause for half a sync after a shared one (`pause`) | 37.4 (36.3-40.3) | 130 (121-142) | 88 (80-95) | 2.17 | 4.0 (3.4-4.4) |
| Followers apply every 20 ms (`lazy`) | 39.1 (37.0-40.5) | 127 (117-127) | 91 (90-98) | 1.89 | 3.5 (3.5-3.6) |
| Only the changed bytes of state (`delta`) | 35.1 (34.3-36.7) | 109 (98-114) | 107 (100-118) | 1.91 | 3.5 (3.2-4.4) |
| 8 shards, not 32 | 44.2 (43.1-46.1) | 133 (129-144) | 86 (80-88) | 1.97 | 4.0 (3.4-4.7) |
| 8 shards, `one` and `lazy` | 45.8 (44.5-47.9) | 138 (135-140) | 83 (82-84) | 2.36 | 5.9 (5.0-8.0) |

## The choices

**Fewer shards on small clusters.** It is the largest gain, and free, since shards split as a
cluster grows. Three nodes now start with 8.

**One entry in flight when busy, several when quiet.** With only ever one, a turn that just
misses an entry waits a whole commit, which shows in the last row and would be worse between
machines. So a shard goes on proposing until three turns are under way, and then gathers.

**Sync at once.** The pause buys 5 to 9% at saturation, which is within the noise, and
costs every send a fifth of a millisecond at ordinary loads. Larger entries get the same
batching without a timer.

**Whole state in each entry.** We expected changes to win by their size. But a replica must
read the old state to apply a change, which brings back the read that
[06](06-not-asking-the-store.md) removed. Large state belongs in a collection, where a turn
writes only the items that it touched.

**Followers apply at once.** Waiting gains little once entries are large, and makes a
follower's work come in bursts.

## Also

- No append is sent only to carry a commit index. That was four of the nine packets of an event
  on a quiet cluster. On one machine, together with 06, it saved a tenth of the CPU at 5,000/s (1,045 to 938 µs, one run).
- Reads that arrive together share one barrier, and a leader syncs beside its followers. Both were
  in the baseline.
- Parcelwise is built with a profile (`default.pgo`). Its effect was not measured by itself.
