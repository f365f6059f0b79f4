# A standby is a restore that does not finish

## The problem

[The archive](420-one-archive-of-the-logs.md) loses only a second or two with a region. But its restore runs on one machine, and would take a large cluster hours. The aim was 10 s from an operator's command to serving.
[How it works](../../docs/internals/standby.md) has what was built. This page has the choices. None of the other options was built, so they have no numbers.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who applies the log? | A command with a scratch disk, which sends changed rows. Or the standby's own shards. | The shards. A command would be bounded by one machine, and be one more process to keep alive. |
| Who stops at the cut? | The leader, by reading each entry's epoch. Or the machine. | The machine, in the very place where it would raise the epoch. An entry's bytes cannot tell, since it may be rejected. The leader then need not wait for verdicts, and the few entries that it proposes too many are refused. |
| How is a split followed? | At the same entry as the primary. Or one shard that follows several logs. Or any time later. | Later, by the standby's own planner. The machine already ignores other slices, so a finer shard is always right, and a coarser one waits. Several logs in one shard would have needed their eras merged. |
| What of a new generation, a pruned or damaged log, and `promote --at` a cut that was passed? | A rule for each: old rows beside the new, and a freeze of all shards before the seal. | One rule: load the cut's base. The bucket has all that the old rows had, so they are deleted first. **The price is that a promotion during such a load waits for it.** |
| What does the opening do? | An offset to the count of recoveries, and an entry of its own. | The standby is founded with a restore's count, and the first fence drops the place in the old log. The floor of tokens and the hold's date are set when the table opens. |
| Who finishes a promotion? | The command. Or the directory's leader. | The leader, so the loss of the command or of any node after the seal changes nothing. |
| What does a node fetch? | Whole segments, once for the node. Or each shard's bytes. | The bytes. With whole segments every node would read the whole cluster's log: 216 MB/s at a million events a second, by calculation. A chunk is proved by zstd's checksum and the log's 64-bit sum, and not by the segment's SHA-256. |
| Does a schema that the program cannot read stop the following? | The plan said so. | No, since no application code runs. It stops the promotion, before the seal. |

## Wrong guesses, and what the tests found

- **At first every archived cluster waited for its bucket after a restart of all nodes,** as the plan said. An old test failed for that, and was changed. Its reviewer saw that this took a promise from clusters that have no standby. Now a standby asks through the bucket, and the primary agrees in its own table. The old test is as it was. The price: a standby that is founded after the primary's loss cannot be promoted, and `restore --at` must serve.
- Three of the first 19 sabotages survived. One test's words matched another error. One compared too few cuts to meet an epoch that mail had brought. And a shard that followed a log which it spanned was healed by the next base, so only a promotion in the midst of splits shows that safeguard.
- The simulator once found rows missing on a standby. They were applied, and in the write-ahead log's buffer, which an idle node never writes. The test now has each node sync first.
- A primary that grows from one node to five gave 8 of its 16 shards new bases, although a split needs none. They probably moved before a record had them; that was not traced. A standby then loads those again.
- The review of the repeated write of a base, in 420, found nothing to mend. `TestArchivesUnderFaults` passed on 16 fresh seeds of the runtime.

## Figures

Two clusters of three real nodes shared four busy cores, with the archive in a folder and 8 shards. The primary was killed under 2,000 events a second, in five runs.

| | Runs | Aim |
| --- | --- | --- |
| From the cut's first time to the kill, which bounds the loss | 0.35, 0.40, 0.67, 0.72, 0.81 s | 2 s |
| From `promote` to serving | 0.21, 0.21, 0.45, 0.62, 0.65 s | 10 s |

Most of the second is the half second between a node's looks at the archive. Neither was timed with S3, at a high rate, or with much data.
Seeds 1 to 60 of `TestStandbysUnderFaults` pass. They compared 429 cuts row by row on every replica, and replaced a shard's rows 108 times.

## What is left

- `switchover` and the lease are not built. So a planned move needs the clients stopped for a few seconds, and `promote` always needs the operator's word.
- A primary that was frozen, and not killed, works after its thaw until it has read the seal.
- A primary's agreement ends only with its archive.

[The trial](525-trying-the-standby.md) mended some more.
