# 169. The first cases, again

Someone who wrote none of the fixes took the review's lists item by item at `9946fe3`, and ran the review's reproductions as they were written for `4401034`.
They had four cores of a busy machine, and up to six ran at a time. **No fixed bug had come back.**

## The 108 bugs

Each has an entry in this journal and a test in the repository, and every test that those entries name exists. 103 are fixed, and five are open under their own names.
Many of the fixed ones have left something narrower, which the [known issues](../../README.md#known-issues) list.

| First cases | Outcome |
| --- | --- |
| 103 | They held. |
| `slow_actor_holds_call_slots` | It no longer builds, since another test of its package uses types from the file that it replaces. With that test moved aside, it held. |
| [`heal_with_backlog`](../bugs/clients/bug-heal-with-backlog.md) | It held this once: an actor waited 10.7 s, and the backlog took 57.6 s of the 60 allowed. It stays open. |
| [`late_answers`](../bugs/clients/bug-late-answers.md) | **It failed,** with 5,417 late answers, the latest by 3.0 s. It is open, after two attempts. |
| [`reboot_on_three_nodes`](../bugs/replication/bug-reboot-on-three-nodes.md), [`split_strands_actors`](../bugs/cluster/bug-split-strands-actors.md) | **They failed.** Both are open, with proofs. |

The fifth open one is among the 103 that held. The first case of [`one_machine_stops_cluster`](../bugs/mail/bug-one-machine-stops-cluster.md) is content with a warning, which is no fix. The repository's test is stricter, and fails.

Of the ten cases of the round before, nine held. `large-timers` could not load its states in the 80 s that it allows, beside the builds of the others, and so gave no verdict.
It was run once more with less beside it, and held: no node passed 1 GiB, and 94% of other sends were answered.

## Attacks that were missing

The entries of 34 fixed bugs record no attempt to break the fix. The central code of 26 was now read for a way to lose a turn, give a wrong answer or hang, and none was found.
That was a short reading, and nothing was run for it but the first cases.

Of the other eight, `copies_take_over_the_original` and `crash_of_two_calls` share their fixes with bugs that were attacked. No attack is recorded, and none was made now, on
`unmarshaler_only`, `padded_bodies`, `sandbox_lacks_service`, `kill_parks_large_handler`, `sandbox_holds_actor` and `stranded_mail_throttles_others`.

## What had been admitted, with no reproduction

| What | Now |
| --- | --- |
| An old copy passes on the word of a peer that went back too | [Fixed](../bugs/recovery/bug-old-copy-and-old-peer.md). |
| Salvage drops turns that another disk holds | [Fixed](../bugs/replication/bug-salvage-drops-surviving-turns.md), but for those that only a damaged disk's log has. The plan names them. |
| Damage to the manifest; a torn write that passes its CRC | [Both](../bugs/replication/bug-manifest-forfeits-disk.md) [fixed](../bugs/recovery/bug-torn-manifest-passes.md). |
| Mail after a forced recovery | [Fixed](../bugs/mail/bug-recovery-repeats-mail.md), but [open](../bugs/recovery/bug-recovery-repeats-late-mail.md#what-is-left) for the turns of earlier releases. |
| A retype misreads stored values | [Fixed](../bugs/values/bug-retype-is-misread.md), but [open](../bugs/values/bug-binary-enum-passes-for-derived.md) for some enums. |
| TypeScript rounds integers; hashes of 64 bits | [Both](../bugs/clients/bug-typescript-rounds-integers.md) [fixed](../bugs/calls/bug-short-digests.md). |
| `recover` keeps uncommitted turns | [It must](../bugs/recovery/bug-recovery-keeps-uncommitted-turns.md), and the plan counts them. |
| Mail that multiplies, or one token, fills the disks | The nodes [stay up](../bugs/replication/bug-runaway-mail-fills-disks.md). That others are refused is [open](../bugs/mail/bug-one-sender-uses-up-the-room.md). |
| One token takes all connections | [Fixed](../bugs/security/bug-strangers-keep-their-places.md). |
| A warning is forgotten in a power cut | [Fixed](../bugs/handlers/bug-power-cut-forgets-warning.md). |
| With no sandbox, kills bar a sound message | [Fixed](../bugs/handlers/bug-kills-bar-a-message.md) for three, and [open](../bugs/handlers/bug-four-kills-bar-a-message.md) for four. |
| Slow providers hold the children; reading ahead fails a turn | [Both](../bugs/handlers/bug-slow-providers-hold-turns.md) [fixed](../bugs/calls/bug-read-ahead-fails-turn.md). |
| A message that hangs blocks its sender | [Fixed](../bugs/clients/bug-hung-message-blocks-its-sender.md). |
| Three ways past `--memory` | [All](../bugs/replication/bug-compaction-debt-outgrows-memory.md) [three](../bugs/values/bug-binary-views-outgrow-memory.md) [fixed](../bugs/replication/bug-fetch-answers-outgrow-memory.md). The store's share is still an estimate. |
| Rows of retired disks | [Fixed](../bugs/replication/bug-retired-rows-block-recovery.md). |
| Any node can pose as any site | [Open](../bugs/security/bug-node-vouches-for-any-site.md), after an attempt. |
| The lease stands still in a suspension | [Fixed](../bugs/cluster/bug-lease-outlasts-suspension.md) on Linux. |
| A replica that is missing after a split counts as whole | [Fixed](../bugs/replication/bug-missing-half-counts-as-whole.md). |
| A distant client waits for over 15 s | The promise holds in memory: `TestDistantClientResumesInTime`. |
| A minority answers after 5 s | [Dated by the kernel](159-splits-on-saturated-cores.md#against-the-true-time-of-the-cut), it took no turn and served no new request after that. [No design](116-a-lease-that-was-read-too-seldom.md) keeps an earlier answer from being delayed. The old figure of 6.0 s left no record, and stays unexplained. |
| Two machines that are lost together stop some shards | [Three replicas cannot prevent it](134-three-machines-with-the-same-shards.md). Repair keeps the spread, and growth most of it: `TestGrowthAndRepairKeepMachinesApart`. |
| A node took more watchers than was documented | The documented number was wrong, and the limit follows `--memory`. Checking it found [two](../bugs/handlers/bug-watchers-take-all-connections.md) [bugs](../bugs/cluster/bug-stalled-watcher-keeps-its-seat.md), which are fixed. |

[154](154-loosened-tests.md) has the tests that had been loosened, and [151](151-what-the-fixes-cost.md#from-a-reboot-to-serving) the time from a reboot to serving.

## The documents

The eleven false statements that the review listed are gone. Three more things were mended.

- The audit's page called a run from before the review its latest, in which all plans held. Later runs had late answers.
- The README said nothing of what fixed bugs have left where that has no expected failure. It does now.
- The guarantees did not point to the known issues.
