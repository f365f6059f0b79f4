# One archive of the shards' logs

## The problem

There were only full backups, so the loss of a region lost every charge since the last one. Sending the messages again is no way round: in a trial it turned 248 of 2,000 confirmed bookings into cancelled ones.
The plan was an archive of the Raft logs, cut once a second by the backups' epochs. [How it works](../../docs/internals/archive.md) has what was built. This page has where that differs from the plan, and why.

## Choices

| Question | The plan | Built | Why |
| --- | --- | --- | --- |
| Where does an epoch begin in a log? | The applier notes the index, and reports it. An unknown boundary costs the cut. | Nobody notes it. A restore applies the log until the machine would raise the epoch. | It needs no hook in the applier, and no boundary is ever unknown after a failover. Any epoch can be rebuilt, a backup's too, and that gave the simulator its oracle. |
| What is a cut's time? | That of the tick. | A survey comes first, and the tick is above all that it found. A cut has two times. | A backup, or a recorder that has been replaced, may have taken some shard into the epoch earlier. The tick's time would then promise turns that the cut lacks. The survey costs one more empty entry a shard and second. |
| What does a split cost? | A new generation of the whole cluster, with new bases. | Nothing. The new shard goes on from its parent's base and log. | A cluster that grows would have had no cuts until all its data was uploaded again: hours, at terabytes. A forced recovery already applies a whole shard's log to a part of it. |
| What does a broken log cost? | The same. | A new base of that shard. | Generations are per shard, so there is no state of the whole cluster to agree on. |
| Who applies the logs in a restore? | The new cluster, in the old one's shards. | The command, which then restores an ordinary backup. | The result is today's restore in every respect: any shape, checked before anything is founded, the same tokens and held calls. It needs no new kind of entry. **The price is that one machine does it all.** |
| Where are later erasures listed? | In the records. | `archive lost` reads the logs after the cut. | The same reading finds the calls, and records stay free of actors' keys. |
| How do ticks avoid snapshots? | They are an epoch's low 32 bits. | So, and nodes round a backup's epoch up. | The last release's command still asks for "the latest plus one". |

## Cost

At 20,000 events a second on three nodes of one core each, by one profile of each state:

| Change | Share of a node's CPU |
| --- | --- |
| Shipping, of which compression is three quarters | 4.8%, and 5.3% in the second profile |
| Copying kept entries out of the write-ahead log, while nodes heard of a record only with the next survey | 2.0% |
| The same, once they hear at once | none seen |

In a longer run the archive was started on 180 MiB of rows, and 840,000 events followed, which took 176 MiB: 220 bytes each. The last cut had 3.2 million rows. It was extracted in 6.4 s on four cores, with 17 s of CPU, and its files were those of a backup, byte for byte.
The programs of users grow from 59 to 77 MB, since nodes now link the libraries of S3. An idle node has 45 MB resident where it had 39, with or without an archive.
In one run on busy cores, `TestEverythingAtOnce/256MiB` then failed with a peak of 265 MiB. It was not run without the archive's code, so the share of those 6 MB in that is open. Amazon's whole S3 client is linked only to read the endpoint's setting, and is the first thing to drop. [461](461-trying-the-archive.md) has what came of that.

## What the tests found, and wrong guesses

- The simulator's scenarios were played on archived clusters, with faults of the bucket. Seeds 7 to 36 and 70 to 129 pass. Each compares some cuts with backups row by row, and judges eight more by their mail and times.
- Four of the first 60 failed by the test's own mistake. It waited for a cut later than the largest step that any clock had ever made.
- With one link slowed by 40 ms, the sabotage of the epoch on mail was caught, and that on receipts was not: trims wait for 250 ms. At 300 ms both are.
- A place that was emptied, and then started again, went on from the few records that were written before anybody noticed. Its cuts named bases that were gone. Each record now names the mark that its writer saw, and such remains are refused.
- The search for a time gave up at a long run of missing records, so old records that had been deleted by hand hid the newest cut. It now steps over them by listing. Nor does a damaged note of `prune` stop a restore.
- The test of real processes once saw more charges than fees. Its load was still retrying, and reached the restored cluster between the two sums.
- Seed 3 later made no cut for 45 s after its faults. A shard began a new generation, and the write of its first base fell into 3 s in which the bucket was silent. Segments give up after 15 s and records after 20, but a base's one try had two minutes, and no cut can be made without it. Such a write is now repeated after 15, 30 and 60 s, and the last try has the two minutes. A plain limit of 15 s was not tried: a slow link would never finish a base. The cost is that a store that stays silent holds a base's view for 225 s, not 120, and that a slow link wastes up to 105 s on a base's first part. The cause was read from the failed run's log: eight more runs of that seed on the old code passed, so its passing proves nothing. With the first write of a base lost on purpose, the old code failed a simulated drill in the same words, and the new passed.

## What is left

- **The aim of 5% of the rate, and no worse a p99, is neither shown nor refuted.** [525](525-trying-the-standby.md#the-archives-cost-to-the-primary) has three pairs of runs through a zone's loss, which differ too much among themselves.
- **A restore is bounded by one machine.** At 10 to 20 µs an event, a day's log of a million events a second would take 32 cores 8 to 15 hours, by calculation. Such a cluster needs a shorter `--base-every`, or a standby.
- There are no cuts of the time of a bucket's outage, although the logs of that time are shipped. Ticks could go on, and be recorded later.
- Balancing does not wait for the archive. A replica that was copied during an outage, and then leads, costs its shard a new base. A follower could ship in its place.
- A base begins again when its shard's leader changes.
- Nothing rereads what is stored, but `archive extract`.
- When cluster version 13 is sealed, `test/released` should get an archive that its program wrote.

## For the standby

This was the plan. [520](520-a-standby-is-a-restore-that-does-not-finish.md) has what was built.

- A `Seal` is a record, so seals and records compete for one number. A recorder that finds one writes no more, and `prune` keeps every seal. The old primary does not yet stop serving when it reads one.
- Bases are exact, with `Meta` and the feed's rows. Each chunk of a segment is compressed and proved by itself, so a node could fetch only its own. `objects.Store` lacks the ranged read.
- A standby need not offset its count of recoveries at the promotion. It never hosts before then, so it can be founded with a restore's count, if each followed entry names the source's for the machine. The opening entry then does what `journal.Load` does to `Meta`, and the floor of tokens must be raised then.
- It can stop before a cut as `replication.Rerun` does, by the `Meta` that an entry would leave. It can follow a split by a split of its own, at `Parent.Until`. Only a shard with a new generation must keep its old rows beside the new base.
