# After a forced recovery, mail was applied twice if it came late or of a waived id

`recovery_repeats_untraced_mail`. It is fixed for the turns that this release takes, and **open** for those that earlier ones took.

**How it showed.** These are the gaps that [the stubs](../mail/bug-recovery-repeats-mail.md) left.

| What was lost, and taken again | What happened | Why |
| --- | --- | --- |
| Ten fees, sent again after the retention | Two were charged twice. | Their stubs had expired, and only eight have digests. |
| A turn that now sends an equal message more, as late | Two payments had one key. | Likewise. |
| A turn whose mail had the number of a kept one's, with the recovery as late | The kept fee was never charged. | Likewise. |
| A fee with `ForgetID` | It was charged twice. After a restore, a call was paid twice. | Its cause was random. |
| The turn for mail that cluster version 2 had saved | Its call had a new key. | Likewise, as for that version's timers. |

## The fix

**Stubs are kept for the actor's life,** as ids are. No shorter time is enough: a client may send again whenever it likes, and a recovery may start from a disk of any age.
They now lie among the kept ids, so the search for [padded ids](../clients/bug-old-padded-id-applies-twice.md) has to pass over them.

**The uses of an id that expires are [siblings](../calls/bug-restore-mismatches-calls.md)** (`Cause.Use`). A fixed cause had been ruled out, since an id that is used again would have its calls taken for old ones. But siblings have two halves.
The half that is a turn's own stays random, and so does its shape. The half in common is made from the id and the body. What was there for siblings does the rest:

- The actor that makes a call counts those that had the common half. So a second use gets a second key, and a use that was lost gets the key that it had.
- A receiver parks a recovered sender's mail if its kin came before the recovery. It cannot tell a repeat from a second use, so it does not drop it. Mail of a new id is applied at once.

**What version 2 saved** has a cause made from its sender and number, or its name and position, or its exchange.

No row or message has a new field, and a node of version 3 reads and applies all of this correctly, so nothing is held back during an upgrade. The golden entries of version 4 differ in one flag.

## Cost

Measured on one replica's store after a full compaction, with 400,000 pieces of mail to addresses such as `account/ACME7000001`:

| Bytes a piece | Rows | In the rows | On the disk |
| --- | --- | --- | --- |
| To 50,000 actors | 2 | 116 | 73 |
| To 100 actors | 2 | 116 | 80 |
| To 100 actors, if it has siblings or goes back to `ForgetID` | 3 | 165 | 111 |

That is for each replica, and for ever, where it was for the retention. It is about what a client's id takes. Worked out for 8,000 fees a second on three replicas, it is 0.17 TB a day, beside 1.7 TB of ids.
An answer leaves as many as other mail, since it is saved with the cause of its sequel. Backups grow likewise, and compaction rewrites old stubs along with new ones.

**A repeating timer that sends mail now makes the disks grow with no client,** by 2.5 GB a year on each replica if it beats every second.

What comes of a message with `ForgetID` has a cause that is 24 bytes longer, and each of its calls leaves two rows for good, as siblings' calls do.
That goes for every beat of a repeating timer that it sets. Each piece of its mail also costs the receiver up to two searches of the store that no filter spares; that was not timed.
If such an id is used again with the same body after its actor was recovered, whatever mail it also led to before the recovery waits for an operator, at every later use.

## Not taken

- *To let the stubs of a repeating timer's mail expire.* Its lost beats would be applied twice whenever the surviving copy is older than the retention, and a kept piece would be dropped if a beat had had its number.
  That is this bug again, for the sake of bytes. It also takes a mark on mail, timers and parked messages, since a receiver cannot see a beat in a cause.
- *One row for each timer, with the highest beat that has come.* That would bound the space, and needs the same marks. It says neither what a beat said nor which number it had, so it could only park every late beat, and would still drop the kept piece.

## What is left

A turn that an earlier release took, and that a recovery loses, before the upgrade or after it. Version 2 left no stubs. Those of version 3 expire. And version 3 gave a message with `ForgetID` a cause that was only random.

No later program can trace that mail. Take two histories, in which the lost turn was for the id X, or for Y with an equal body. Nothing but the lost disks knew which, since the mail's cause is random or forgotten. So every disk that is left holds the same in both.
Now X is sent. In the first its mail must be dropped, and in the second applied. The only safe course would be to park all mail of every recovered sender, for ever, since X may come at any time.
A recovery loses only turns that its survivor lacks, so none is of this sort once every replica has caught up under version 5 or later. `TestBugRecoveryRepeatsUntracedMail` shows it. The stubs of version 3 that are still on the disk at the upgrade are not moved, and expire as they would have.
Those of version 4 lack one thing: they do not show [a late answer that a cut-off host has kept](../mail/bug-recovery-mistakes-kept-mail.md).

**Tests.** `TestBugRecoveryRepeatsLateMail` in `internal/host` and in `test/memcluster`, `TestBugLateRecoveryLosesKeptMail`, `TestBugRecoveryRepeatsMailOfAWaivedID`, `TestBugRestoreRepeatsCallOfAWaivedID`,
`TestTurnForMailWithNoCauseIsTracedWhenTakenAgain` and `TestShardIsSearchedOnceForPaddedIDs` fail without the fix. `TestMailOfAnIDThatIsUsedAgainIsApplied` and `TestUsesOfAnIDThatExpiresAreSiblings` hold a second use to being applied and paid for.
No test that is kept has a timer or a sequel of version 2.

## Attacked

By someone who did not write it. **It broke once:** [every restore parked the mail of an id that was used again](bug-restore-parks-reused-id.md). That is fixed.

| Attack | Result |
| --- | --- |
| An id with `ForgetID` is used three times, with a restart of all nodes between, and goes by mail, a timer and a question to two equal calls | Six keys, and nothing stuck. |
| Timers, a repeating timer and questions that time out, all saved with no cause as version 2 did, then a backup, and a restore once they had fired | Each call had a key of its own, and the same after the restore. With random causes all were paid twice. The rows came from a patched host, not from version 2 itself. |
| `TestUsesOfAnIDThatExpiresAreSiblings` on the host and journal of 8ebcda1, which is version 3 | It passes, so that release reads such causes rightly. No cluster of both was run. |
| Ten fees are lost to a recovery; then a backup, a restore into other shards, and the fees again after the retention | Each was charged once. With stubs that expire, two were charged twice. No live split was run; a stub's key has no shard in it. |
| The audit's `recover` and `backup` plans, seed 1, on real nodes: 23,331 sends answered | No violation of any check but `deadline`, **which failed 358 times**, so both plans count as failed. The machine had a load of over 100 on 32 cores, and the audit noted run queues of 4 to 10 s beside the cases that it printed. It was not run again. |
| Work that grows with the stubs (read, not run) | None in a turn or an activation. Learning ids stops at 1,024 rows. An erasure, and the search for padded ids after a restore, page through them all in the background. A host of version 3 that makes that search may take a stub for a padded id, which costs seeks and no answer. |
| Rows of an answer, counted | Two, where this file said one. |

**`End` and erasure free no stub, and must not.** An ended actor takes mail again from the zero state, so a recovered sender's repeat would be applied to it. That is why its ids stay too. `docs/actors.md` promised "a few bytes for each actor" and now says so.

**The retention no longer bounds the disk** of a cluster that has only `ForgetID` and timers, if they send mail. To let the beats' stubs expire gives wrong answers beyond [`restore_repeats_beats`](bug-restore-repeats-beats.md):
a timer that mails three instalments would have those that were lost applied twice, where that bug only ever takes too few. The late-mail tests show as much for any mail whose stubs expire.
A bound with no wrong answer looks possible: one row for each unbroken run of a timer's beats, with their numbers, and any late piece in a run parked. It needs a new mark on timers and mail, and was not built.
The growth breaks no promise, and so is no open bug. The retention is promised for history and for ids with `ForgetID`, while mail has no horizon. [The runbook](../../../docs/deploying.md#sizing) counts these rows, and a disk that fills refuses sends and loses nothing.

**The changed tests are as strict.** The two cases that left the open test have the same mail and the same checks. With 70 s they still wait two retentions, and expiry goes by sevenths of the retention.
With stubs made to expire, all three cases of `TestBugRecoveryRepeatsLateMail` in `internal/host` fail at 70 s, as do the two late ones in `test/memcluster`. The case that stays open is unchanged.

## A fault test whose aim this moved

`TestDamagedTablesCostOnlyWhatThePlanNames` damaged the byte at 80% of the largest table, meant to be among rows of turns, and demands that half of 200 shipments stay whole on a lone node.
With the stubs among the kept ids, that byte fell on the senders' counts of mail in about a quarter of the runs, and 39 to 95 stayed whole. The plan named the loss, and no shipment was wrong.
One block of those small rows has the counts of most of 200 actors. They are truly gone, and an actor that went on without its counts would have its mail dropped as repeats. So no salvage could meet the demand there.
The test now finds the kept ids by their key, and damages a block of the shipments'. Its assertions are as they were, and on a lone node it also demands that some shipment was hit. It no longer lands on other kinds of row by chance.
