# 179. The attacks at version 10

They went as [the last ones](178-the-attacks-at-version-9.md) did. Each find has [its own entry](../bugs/README.md), or is a [known issue](../../README.md#known-issues).

| Commit | Part | Minutes | Found |
| --- | --- | --- | --- |
| `e99b7de` | The sandbox, the store, and turns under faults | 56 | 5: 1 lost data, by an injected error that no disk gave; 2 stops and 2 delays. 561,000 turns under faults and some 100 losses of power held |
| `e99b7de` | The clients, and stored values in deploys | 58 | 12, of which **10 lost data in a deploy with no fault**, most in binary states. 258,000 turns of the three clients under faults held |
| `e99b7de` | Backup, recovery, nodes and upgrades | 58 | 7: 4 lost data, each after a forced recovery |
| `d311803` | The fixes for stored values | 25 | 6. The fixes had caused 4, and one of those lost data. Another had made a refusal into a misreading |
| `d4dfc57` | The fixes for recovery | 23 | 3, all after a recovery that was abandoned or had a rival. The fixes had caused or worsened 2 |
| `d311803` | The fixes for the store, replication and the quarantine | 25 | A crash that a fix had caused. Some 270 losses of power during flushes condemned no store. The checker was at fault in 133 of them, which so say nothing of lost turns |
| `b12394c` | The fixes for the clients | 23 | A stop, a delay and a small one |
| `e79184d` | The next fixes for the sandbox, and upgrades | 24 | A loop of crashes and a stop that a fix had caused. Three upgrades from `379c13b` under load and faults held, and so did restores of its backups |
| `c4c9598` | The next fixes for recovery | 21 | 6. The fixes had caused 3, and 2 of those lost data after a sound recovery |
| `3df267d` to `16ed306` | The next fixes for stored values | 21 | 6. The fixes had caused 5, and one of those lost data |
| `3d662db` | The next fixes for the Go client and for restores | 20 | 3: a stop and some wrong advice that the fixes had caused, and a delay |
| `e31c1e1` | The undoings below, and the last two fixes | 23 | Nothing that they had caused. 1 lost data, after three recoveries and a damaged disk |

**The aim was not met.** No run under load and faults lost a turn or gave a wrong answer. But a fresh attack still found ten ways to lose a value in a deploy, and every attack on fixes found a bug that those had caused.
Nearly all of the ten need a gob, a handwritten form or JSON methods. A state of plain JSON, whose retyped fields get new names, is much the safest.

Eight fixes were undone, wholly or in part, since they did more harm than their bugs. Those bugs are open:
[the late migration](../bugs/values/bug-late-migrate-runs-on-new-actors.md), [widened bytes](../bugs/values/bug-widened-uint8-list-stops-its-actor.md), [reads after a crash](../bugs/handlers/bug-one-crash-slows-sound-reads-for-good.md),
[the pile of rehearsals](../bugs/handlers/bug-two-kills-convict-a-handler-with-scratch-memory.md), [the abandoned recovery](../bugs/recovery/bug-abandoned-recovery-takes-the-cluster-back.md), [a moved field](../bugs/values/bug-typed-read-zeroes-a-moved-field.md),
[a field that a union's kind drops](../bugs/values/bug-dropped-in-one-kind-erases-anothers-field.md), and [callers behind a stuck message](../bugs/clients/bug-callers-behind-a-stuck-message-fill-a-go-client.md).

**Not attacked** is [the fix for that last find](../bugs/replication/bug-recovery-takes-a-damaged-rivals-replica.md).

## The broad checks

- `make promises` at `e99b7de`, on busy cores: 26 runs, with 980 faults and 5.3 million messages, and all the edges. No answer was wrong. Seeds 12 and 14 missed their time limits, and are the open bugs `late_answers` and `heal_with_backlog`.
- A loaded cluster of `379c13b` was upgraded to `cbf1265` with `FROM=379c13b` and the fault `upgrade`, on three nodes (seed 601) and on five (602). In 76 faults there was no violation.
- Of the 108 reproductions from the first review, 100 hold at `cbf1265`. Two are open bugs. Six could no longer be built or started as they were written; four of those have a passing test here, and two are open.
- Of the 123 scripts for the bugs that were known at `379c13b`, 121 hold at `3d662db`. The other two are open: `generated_key_pays_twice` and `restart_during_init_needs_forced_recovery`.
- `keelhaul drill pause storm split` on 300 processes, on otherwise idle cores, three times each at `379c13b` and `e31c1e1`. Every history held, and `e31c1e1` met every limit.
  The longest wait in the pause was 3.1 to 3.7 s, against 3.1 to 3.5. After the heal every shard had served within 3.1 to 5.6 s, against 5.0 to 8.8.
- The generator of pairs is in [its own entry](pairs-of-releases.md).

## Changed tests

Two people who had written none of them checked the changes up to `3d662db`, and a third the rest. Seed 9,000,004 is back in `make sim`, since [a flush now syncs the log once](../bugs/replication/bug-flush-syncs-the-log-for-each-table.md). The simulator's extra time for slow disks stays: without it six runs of six fail.
`TestBugRunningCopyOutrunsItsOriginalOnWholeNodes` failed in CI, and then in about one run of 200, as it does at `e99b7de`. It needs both originals to know the copy, but two followers have sometimes exchanged no stamp.
That is a case of the open [`running_copy_outruns_its_original`](../bugs/replication/bug-running-copy-outruns-its-original.md): once the leader stops, the other original goes on with the copy. To have a refused node question the others did not help, since they know nothing.
The test now has the followers hold an election first, and passed 1,232 runs of 1,232. Its checks and limits are unchanged.

Several tests became expected failures when the fix that they guarded was undone.
