# 287. Three fixes of wrong answers, checked

An independent check of [the replayed erasure](../bugs/erasure/bug-replayed-erasure-pays-twice.md), [a snapshot's lineage](../bugs/replication/bug-running-copy-outruns-its-original.md) and [`UnchangedMarshalers`](../bugs/values/bug-old-value-is-misread.md).
Each find came from reading, and was then shown by a test within one process.

## An account could still pay twice

The fix doubted an actor that had, since a loss, called a service and *then* been erased. But an erasure also sets back the count that names debits.
Say `debit/1` was once skipped, and a lost `debit/3` took a fee of 300. If the erasure is replayed before that fee, no call precedes it. The fee then goes out as `debit/1`, which the provider has never seen.
It took 1,100 for fees of 800, after a restore and after a recovery.

Now any erasure since the loss makes later calls doubtful. That parks more sound calls: those of an actor that was erased before its first. A narrower rule would need a record of every actor's calls from before the loss.
The wider one also saves a row for each actor and service.

No doubtful call was stuck. A deadline, a cancellation and a skip each end one, and a retry sends it even after another erasure and a failed retry.

## The lineage

- **No sound snapshot was refused** in 40 drawn stories of 12 bare majorities each, with three or five replicas, moves and splits (`-lineages`). The upgrade from version 10 was only read.
- **A copy's was not taken,** even when all three copies had run, and so kept no lineage. By design one is still taken after a vouch, or from a leader that has committed in its term.
- The receiver read the lineage from a frame that it had given back to a pool. With such frames cleared, two stories of two found no leader. The race detector met the same fault meanwhile, and it is fixed.
- **It has no bound.** With a replica down it grew by a row for about 300 small entries, at 8 bytes an entry: 0.7 GB a day at 1,000 entries a second. Each start scans those rows, and each snapshot carries them.
  The receiver keeps its copy until its next truncation. This is unchanged: replace a node that is dead for long.

## Old values

The limit is honest for its own case: two programs store the same bytes, and the reader refuses until it is told an untruth. But it was not all that was left.

| The program | Outcome |
| --- | --- |
| Declares `Wrapper[A]` unchanged, which is true, and stores a `Wrapper[B]` whose `B` has changed | 500 was read as 5. Fixed: each instance needs its own word. |
| States nothing, and has renumbered an enum that was omitted before version 8 | *Booked* is read as *draft*. [Fixed](../bugs/values/bug-omitted-enum-is-misread.md): such a value waits for the program's word. |
| States nothing, and gives a number's or a text's same JSON another meaning | 500 cents are read as 500 dollars. The present form has the same rule, that the JSON is the meaning. The manual did not warn of it, and now does. |
| Has added or removed marshalers | Refused from version 7. Before that it is misread, which is the limit `unmarked_value_is_misread`. |

## Two drawn recoveries that failed

In seeds 8 and 11 of `TestDrawnRecoveriesLoseOnlyWhatTheirPlansSay` a survivor reboots while other disks are lost, and rightly waits for a vouch. The test's operator gave none, since it looked in `waiting`.
A node that can pass requests on has been ready since "Wire vouch --all and the setting disks-never-restored", and tells of the wait in `awaits_vouch`. Only two seeds run by default, so nobody noticed.

The operator now reads that field. With the same draws, limits and checks, seeds 0 to 159 pass. In seed 11 `recover` had nothing to recover while five shards were down, so it now points to `doctor`.

## A false figure for CPU

`keelhaul bench` saw a restart only if a node's counter had fallen, and a new process soon passes the old one's first reading. It now compares the processes' start times, counts nodes that have joined, and leaves `cpu_us` out when it cannot know. Three real nodes, one of them killed and started again, gave no figure.
