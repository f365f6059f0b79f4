# 563. Two losses that have neither a fix nor a proof

Somebody who wrote none of the earlier arguments looked again for a fix that refuses, waits or parks, and for an argument that nothing can tell. **Both bugs stay open.** All of this is read from the code. Nothing was built or measured.

## `lost_turn_takes_its_slice_back`

The default already [refuses](543-refusing-to-drop-later-turns.md). What is open is that the operator's only way on drops turns which a disk still has.

| Attempt | Where it ends |
| --- | --- |
| A proof from what the trail lacks besides fences: it does not say whether the gap had a slice's own row, a trim or a redaction | That is no proof. Each can be assumed to have happened: void the slice's indexes, begin its sweep and its erasures again. |
| A proof for gaps that have a fence | It holds for today's disks. But a trail of actors would record the missing fact, so it shows a cost only. |
| Replay the log over the keeper's rows, and let compare-and-set refuse the actors of the gap | It is sound for turns if the gap has no fence. But the log's other writes are not conditional. A trim deletes mail whose receiver's turn was refused, and a "built" mark covers an actor whose row of the index was in the gap. The plan could not say beforehand which actors it saves. |
| Park the later turns' messages, for the operator to retry | The log has their ids and bodies, so it could be done. It would make "send them again" exact, but the turns would run anew, and may answer otherwise than they were acknowledged. |
| Keep the log for as long as any replica lags | The gap may itself be a damaged piece of the log, as in the test. |

A whole fix is a trail of actors, with a plan and a scan for forgotten mail that work by actor and not by slice. Parking is the smaller step, and should come first.

## `diverged_replica_hosts`

| Attempt | Where it ends |
| --- | --- |
| [The argument](542-a-checksum-in-the-memtable.md#what-no-check-can-do) that every check has a last instant | We could not break it, while one activation runs a handler. But it covers a bit that flips during a turn. In this bug the row lies wrong at rest, with two sound copies in reach. |
| Let a new host wait until its shard has been compared | A row can go wrong just after that, on the host itself. It only moves the window, and costs minutes at each failover. |
| A checksum that the writing host puts in each row, and that every reader checks | It finds a changed row wherever it changed, also in Pebble's compactions. It cannot find a missing receipt, which is the case that charges twice. |
| Add to the head a sum of its actor's receipts | To show by it that an id is new takes reading all of them, or a tree of hashes for each actor. |
| A sum of each slice's writes, compared at a failover | It would pass the open test, whose wrong row is a write. Bad memory changes rows without one. |

Only a second replica's repeating each read from the disk ends it, at [over a tenth more CPU](411-a-diverged-replica-can-still-host.md) and a second disk in the path of every cold turn. That is a price, and no impossibility.
