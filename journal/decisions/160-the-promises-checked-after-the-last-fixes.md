# 160. The promises, checked after the last fixes

This repeats [the check](157-the-promises-checked-with-several-faults-at-once.md) of [the promises](../../test/record/PROMISES.md) on commit `f6f7255`, by someone who wrote none of the code.
Every node was its own process. Each run had three cores, shared with other work, on a machine whose load average was 75 to 205. Each was played once.

**No run gave a wrong answer, or lost or repeated anything,** but for what a forced recovery is documented to lose. The race detector, in one run, reported nothing.
All 28 runs of the recorder held, and so did the 16 checks of `edges.py`. **Nine of the audit's 23 plans failed:** eight for late answers, one of them also for a light caller
that was not served, and one by a mistake of the audit's own. These runs do not provoke the wrong answers of the README's known issues, and say nothing of them.

## The recorder

Seeds 501 to 506 are new. The runs also checked 666,729 reads.

| Options of `test/record/run.sh` | Faults | Messages | Cores busy | Violations |
| --- | --- | --- | --- | --- |
| `-seed 5 -nodes 3 -tls -seconds 180 -faults empty,old,old-cold,kill-all-empty,kill-all,term-all,chase` | 54 | 194,042 | 78% | none |
| `-seed 6 -nodes 5 -shards 20 -hold 21 -seconds 160 -faults stutter:1300,stutter:1500,stutter:1330,stutter:1600` | 7 | 89,087 | 51% | none |
| `-seed 7 -nodes 3 -tls -seconds 180 -faults grow,grow,drain,old,drain,kill-all,drain,drain` | 92 | 116,755 | 79% | none |
| `-seed 8 -nodes 7 -shards 28 -tls -seconds 200 -faults deaf,mute,link,cut,halve,flap,tcp,udp,dark` | 14 | 164,340 | 86% | none |
| `-seed 9 -nodes 3 -tls -seconds 170 -faults mtu,mtu-in,mtu-out,loss:50,loss-in:60,loss-out:60,narrow:1000` | 7 | 120,340 | 55% | none |
| `-seed 10 -nodes 5 -shards 20 -seconds 180 -faults old,empty,old-cold,kill-all-empty,chase,storm,kill-all` | 80 | 168,128 | 76% | none |
| `-seed 11 -nodes 3 -seconds 160 -faults slow-disk:400,slow-disk:2000,stammer:200,pause,dark,kill,term` | 7 | 127,962 | 52% | none |
| `-seed 13 -nodes 5 -shards 20 -bulk 3000 -seconds 120 -faults kill,shatter:30,cut,kill-all,pause` | 9 | 430,827 | 71% | none |
| `-seed 25 -nodes 4 -shards 24 -hold 30 -bulk 200 -seconds 150 -faults loss:50,mtu` | 5 | 128,009 | 75% | none |
| `-seed 31 -nodes 3 -odd -hold 5 -seconds 40 -faults kill,cut,pause,kill-all` | 6 | 45,712 | 70% | none |
| `-seed 32 -nodes 5 -shards 20 -hold 10 -seconds 60 -faults rewind` | 5 | 48,359 | 53% | none |
| `-seed 33 -nodes 3 -hold 6 -seconds 80 -faults quiet-rewind-cold,rewind-cold,quiet-rewind-cold,rewind` | 11 | 41,405 | 53% | none |
| `-seed 34 -nodes 3 -hold 8 -seconds 50 -faults old-most,old-all,old-most` | 4 | 42,800 | 73% | none |
| `-seed 35 -nodes 3 -hold 12 -seconds 80 -faults move-kill:100,quiet-move-kill:100,quiet-move-kill,move-kill` | 25 | 45,815 | 65% | none |
| `-seed 37 -nodes 5 -shards 20 -seconds 60 -faults quiet-vanish,reject` | 3 | 38,444 | 63% | none |
| `-seed 38 -nodes 3 -tls -hold 14 -seconds 45 -faults strangers:1000,unread:600,spaces:50` | 3 | 70,671 | 85% | none |
| `-seed 39 -nodes 3 -seconds 40 -faults oversize,quiet-oversize` | 6 | 18,644 | 61% | none |
| `-seed 208 -nodes 4 -hold 8 -seconds 10 -faults old-most` | 1 | 11,015 | 66% | none |
| `-seed 401 -clocks -disks -nodes 3 -seconds 150 -faults tempest,power-all,tempest-backup,tempest-grow,tempest-drain` | 96 | 189,640 | 74% | none |
| `-seed 402 -clocks -disks -nodes 5 -replicas 5 -shards 20 -hold 18 -seconds 150 -faults mix:2,tempest,mix:2,power-all,mix:3` | 47 | 122,653 | 72% | none |
| `RACE=1 -seed 403 -disks -nodes 3 -tls -seconds 110 -flags "--memory 2GiB" -faults tempest,old,tempest-grow,tempest-drain` | 63 | 31,619 | 75% | none |
| `FROM=4401034 -seed 413 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 29 | 15,282 | 90% | none |
| `-seed 501 -clocks -disks -nodes 5 -shards 20 -tls -seconds 120 -faults tempest-backup,old,power-all,tempest-grow,tempest-drain,tempest` | 54 | 95,197 | 85% | none |
| `-seed 502 -clocks -disks -nodes 3 -hold 6 -seconds 110 -faults mix:2,old-cold,power-all,mix:3,empty,with:full+power,tempest` | 38 | 69,940 | 87% | none |
| `-seed 503 -clocks -nodes 3 -hold 16 -seconds 100 -faults with:lag=200+clock=3600,with:lag=500+clock=20,with:clock=30+kill,with:clock-restart=86400,with:jitter=300+clock=-3600` | 11 | 82,533 | 82% | none |
| `FROM=8ebcda1 -seed 504 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 25 | 17,607 | 91% | none |
| `-seed 505 -disks -nodes 4 -hold 6 -seconds 90 -faults old-most,with:power+power,old,with:full+full,kill-all-empty,tempest` | 28 | 88,057 | 66% | none |
| `-seed 506 -nodes 5 -shards 20 -tls -seconds 300` | 49 | 240,140 | 78% | none |
| **28 runs** | **779** | **2,855,023** | | |

Seed 208 is the first case of [`true_disk_waits_for_retired_disk`](../bugs/replication/bug-true-disk-waits-for-retired-disk.md), and now holds.
Seeds 13 and 403 missed `resume` in the last check, and held here. Their cores were less busy, so that does not show that `heal_with_backlog` is any better.

## The audit

All with seed 1.

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `backup-s3` | 18 | 46,881 | none |
| `disks` | 7 | 17,601 | none |
| `flood` | 2 | 51,616 | none |
| `hostile-bytes` | 4 | 32,869 | none |
| `libraries` | 16 | 42,397 | none |
| `retention` | 11 | 24,166 | none |
| `rolling` | 16 | 34,638 | none |
| `secure` | 13 | 30,821 | none |
| `single` | 7 | 8,893 | none |
| `slow-actors` | 1 | 21,174 | none |
| `slow-host` | 5 | 38,392 | none |
| `three-restarting` | 9 | 19,685 | none |
| `upgrade` | 14 | 39,007 | none |
| `watchers-2gib` | 0 | 17,592 | none |
| `backup` | 8 | 19,252 | `deadline` 7 |
| `contract` | 1 | 6,966 | `deadline` 57 |
| `fatal` | 14 | 17,237 | `deadline` 6 |
| `flood-large` | 2 | 16,250 | `flood` 1, `deadline` 1 |
| `large` | 7 | 14,052 | `deadline` 1 |
| `recover` | 8 | 8,273 | none, but it failed: see below |
| `resize` | 7 | 13,657 | `deadline` 1 |
| `six-zoned` | 21 | 45,635 | `deadline` 29 |
| `workflows` | 28 | 65,096 | `deadline` 16 |
| **23 plans** | **219** | **632,150** | |

`watchers-2gib` failed in the last check, and holds after [its fix](../bugs/cluster/bug-stalled-watcher-keeps-its-seat.md). `slow-host` held too, but its bug shows only sometimes, and stays open.

## The violations

- **`deadline`, 118 answers, up to 2.3 s after their time-out.** They break P51. Of these, 111 had waited over 100 ms for a connection, so we count them as the open [`late_answers`](../bugs/clients/bug-late-answers.md),
  though its test shows that only with a crowd of TLS handshakes. Those that the audit printed came after a kill or a stop, on starved cores. **The other seven are not shown to be that bug.**
  One, in `resize`, was connected in 26 ms and answered 1.3 s late by a node that was opening its data folder. We did not prove that starved cores were the cause.
- **`flood` in `flood-large`.** Of the light caller's 691 sends, 11 were not served, where one in a hundred is allowed. That is the open [`light_caller_refused`](../bugs/replication/bug-light-caller-refused.md), against P84.
- **`recover` broke no promise, but failed its own test.** The audit forges lies into each record, and `mail` missed three: a lost letter, a letter twice and a late letter. No open bug explains that; **the audit is at fault.**
  All three changed one letter that was sent as its shard's turns were being lost, and `mail` leaves such letters out (`lettersInDoubt`). On the same record, it caught all three once they were put on a letter that it judges.
  It judged 2,613 and left out 159. None of those arrived twice; 17 never arrived and 4 had lost their sender's turn, as [a recovery allows](../../docs/recovery.md#forced-recovery).
  The forgeries should pass over letters in doubt. That is not mended, so `recover` can fail so again wherever it is the first plan with mail.

After the last change of the product (4f7ad88), seeds 208 and 31 and the 16 edges were run again, at 0d86800. They held.

## Not run

- The recorder's seeds 1 to 4, 12, 14 and 36, and the audit's plans `two-zones` and `watchers`. So the fix for `watchers_take_all_connections` was not checked on real nodes here.
- The audit under the race detector, the tests that the list's tables name, the first cases of other fixed bugs, and `make bugs`.
- P103 to P106. [159](159-splits-on-saturated-cores.md) has the latest runs of 300 nodes, on earlier commits.
- Torn writes, running copies of a node, two wrong clocks at once, and a forced recovery with other faults than the audit's own.
