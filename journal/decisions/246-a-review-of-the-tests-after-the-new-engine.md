# A review of the tests after the new engine

A fault test that is changed must stay as strict, and somebody who did not change it must check that. This review read every changed or deleted test, rig and safeguard from `92d8c2d3` to `66e66185`.
It found no lost data and no wrong answer. Each restored test passes with no change to the product.

## Weaker, and restored

| Test | What it had lost | Now |
| --- | --- | --- |
| `TestRecklessRecoveries` | Its operator always passed `--members-gone` and `--overwrite`, so a plain `recover` was never tried. | Each flag is passed only once a refusal asks for it. It fails if a node that no plan has removed asks for the first. 12 seeds pass. With no flags, seed 7 fails, and none asks for `--overwrite`. |
| `TestDrawnRecoveriesLoseOnlyWhatTheirPlansSay` | The same. | Never `--members-gone`, and `--overwrite` only for a node that a refusal names. Seed 0 needs that, though no node is a copy. |
| The tests of damaged tables | History and receipts moved to `.run` files, and most tests still damaged only `.sst`. | Runs are damaged throughout, must outlast a lost manifest, and get a real node rebuilt. |
| `checkedFate`, for old values | It judged the stamp of version 10, and no longer those of 8 and 9. | All three must agree. |
| `TestSuccessorsInABatchShareARefusalAtOnce` | It passed if no predecessor was refused. | One must be. |
| `TestRefusedSendsPauseAsLongAsTheNodeAsks` | No send began during the pause. | One to each shard does, and must be prompt. |
| `TestEachWriteMayFail` | It ignored a flush's error. | That must be a full disk, and the next write must fail. |

## As strict

- **The simulator's files and streams,** by reading. A power cut draws the same blocks of 4 KiB. A file's pages are used again only once it has no name, synced or not, and no handle.
- **Safeguards:** 417 became 452. Eight went with their code (the id filter, and a flag of the flush), and one was renamed. No other lost its test or its seed. Nine, chosen from those whose code had changed most and their neighbours, were broken again, and all were caught.
- **`damageTurns`** still aims at the blocks of kept ids, and fails if there are none.
- **Folded, renamed or adapted to a signature:** the vouches, the removed nodes, waiting replicas, a gap in the log, busy actors' ids, erasure, the rigs that learnt frames, and the disk's flushes. Of the golden files, only those of the unsealed version changed.
- **The four tests of growing buffers** went with that mechanism.

## Different, and left so

- **Failing timers.** The new test has 6,000 on one host for 200,000 on three processes, but allows 1 s for 15. It fails on `92d8c2d3`. The old script also held once more, 5.2 s late on a crowded machine. Nothing tests that scale now.
- **A needless request for `--overwrite`** would pass both drawn tests, which cannot tell whether two logs overlap.
- **The test of successors** no longer counts the sends that were handed on.
- **`TestBugHeldCallersSlowAGoClientsOthers`** signals the room itself, and not by way of an answer.
- **The test of a power cut at every step** counts snapshots among its flushes. It now begins three flushes itself.
- **Four tests of old values** pass only under `ReadsOldValues`. That is the price which the changelog states.
- **The rig's `DelayStaging` and `DelayCompactions`** do not slow the runs.
- **The seeds in `failed.txt`** take other courses, as after any change.

## The proof about `settle`

[It](../bugs/calls/bug-settle-trusts-a-bare-success.md) holds. Its doubtful premise was that one `settle` is one debit. Parcelwise's definition says so: it collects what is open by one request with one key, and any 2xx books the amount that was asked for.
So a request for each fee is not open to it, and past C is the test's very case. The proof also needs a provider that answers 2xx to a known key with another amount, as the test's does.

But the manual had lost two things with the known issue: that the customer may pay too much or too little, and that `--release-calls` must not be used with such a provider. Both are back.

## Old values on real processes

Three nodes of `3d76f26` stored an enum, a struct with hidden fields, a union, a gob state, `big.Int`, `netip.Addr` and a time, and a tuple in a state, an item and a timer. They were then killed.

| The next program | Outcome |
| --- | --- |
| Unchanged, with only `ByFields` and `ByMethods` | 41 of 41 reads are as before. The timer fires once, and the sweep leaves nothing. |
| A field inserted in the tuple, or appended | The 13 values that have it wait, and the sweep counts them. Reads get a 503 that names the type and the remedies. The other 29 are as before. |
| Appended, and then declared `ReadsOldValues` | All 13 are read, and the timer fires once. |
| Inserted, and then rolled back | The unchanged program does not start, since the gate has recorded the new field. It names `keelhaul schema forget`, which was not tried. |

The 503 blamed only a program that "seems too old", and now says that its types may have changed. A waiting timer's line in the log still lacks the cause, as the log has no decoder's words.
Not tried: another version of Go or of a library, and backups.
