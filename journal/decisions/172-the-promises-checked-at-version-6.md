# 172. The promises, checked at version 6

This repeats [check 165](165-the-promises-checked-at-version-5.md) of [the promises](../../test/record/PROMISES.md) on commit `b61316bd`, after the last fix. The checker wrote none of the code.
Every node was its own process. Each run had three cores, on a machine whose load average was about 55 to 165. Other tests shared those cores in the first minutes, and at idle priority for most of the rest. Each was played once.
Seed 515, an upgrade from `9946fe3`, was not in that check. Since check 166 the recorder syncs an old copy that it puts in a node's place, where power can be lost (`4dff77ae`).

**No run gave a wrong answer, or lost or repeated anything,** but for what a forced recovery is documented to lose. The race detector, in one run, reported nothing. The checks of `edges.py` held.
**All 30 of the recorder's runs held. 3 of the audit's 18 plans failed,** all for late answers just after every node was restarted, as earlier checks saw too.
These runs do not provoke the wrong answers of the README's known issues, and say nothing of them. They change no row's state: by the open bugs, the same 39 promises are broken.

## The recorder

The runs also checked 831,993 reads.

| Options of `test/record/run.sh` | Faults | Messages | Violations |
| --- | --- | --- | --- |
| `-seed 2 -nodes 3 -tls -seconds 480` | 99 | 363,685 | none |
| `-seed 5 -nodes 3 -tls -seconds 180 -faults empty,old,old-cold,kill-all-empty,kill-all,term-all,chase` | 55 | 173,386 | none |
| `-seed 6 -nodes 5 -shards 20 -hold 21 -seconds 160 -faults stutter:1300,stutter:1500,stutter:1330,stutter:1600` | 8 | 105,415 | none |
| `-seed 7 -nodes 3 -tls -seconds 180 -faults grow,grow,drain,old,drain,kill-all,drain,drain` | 91 | 124,467 | none |
| `-seed 8 -nodes 7 -shards 28 -tls -seconds 200 -faults deaf,mute,link,cut,halve,flap,tcp,udp,dark` | 14 | 174,760 | none |
| `-seed 9 -nodes 3 -tls -seconds 170 -faults mtu,mtu-in,mtu-out,loss:50,loss-in:60,loss-out:60,narrow:1000` | 7 | 112,982 | none |
| `-seed 10 -nodes 5 -shards 20 -seconds 180 -faults old,empty,old-cold,kill-all-empty,chase,storm,kill-all` | 71 | 159,628 | none |
| `-seed 13 -nodes 5 -shards 20 -bulk 3000 -seconds 120 -faults kill,shatter:30,cut,kill-all,pause` | 9 | 446,073 | none |
| `-seed 25 -nodes 4 -shards 24 -hold 30 -bulk 200 -seconds 150 -faults loss:50,mtu` | 5 | 137,979 | none |
| `-seed 31 -nodes 3 -odd -hold 5 -seconds 40 -faults kill,cut,pause,kill-all` | 6 | 46,776 | none |
| `-seed 32 -nodes 5 -shards 20 -hold 10 -seconds 60 -faults rewind` | 5 | 42,540 | none |
| `-seed 33 -nodes 3 -hold 6 -seconds 80 -faults quiet-rewind-cold,rewind-cold,quiet-rewind-cold,rewind` | 9 | 31,015 | none |
| `-seed 34 -nodes 3 -hold 8 -seconds 50 -faults old-most,old-all,old-most` | 4 | 41,081 | none |
| `-seed 35 -nodes 3 -hold 12 -seconds 80 -faults move-kill:100,quiet-move-kill:100,quiet-move-kill,move-kill` | 22 | 41,246 | none |
| `-seed 36 -nodes 3 -replicas 1 -hold 12 -seconds 70 -faults quiet-move-kill:150` | 11 | 9,861 | none |
| `-seed 37 -nodes 5 -shards 20 -seconds 60 -faults quiet-vanish,reject` | 3 | 50,456 | none |
| `-seed 38 -nodes 3 -tls -hold 14 -seconds 45 -faults strangers:1000,unread:600,spaces:50` | 3 | 82,880 | none |
| `-seed 39 -nodes 3 -seconds 40 -faults oversize,quiet-oversize` | 7 | 29,158 | none |
| `-seed 401 -clocks -disks -nodes 3 -seconds 150 -faults tempest,power-all,tempest-backup,tempest-grow,tempest-drain` | 97 | 192,122 | none |
| `-seed 402 -clocks -disks -nodes 5 -replicas 5 -shards 20 -hold 18 -seconds 150 -faults mix:2,tempest,mix:2,power-all,mix:3` | 46 | 121,241 | none |
| `RACE=1 -seed 403 -disks -nodes 3 -tls -seconds 110 -flags "--memory 2GiB" -faults tempest,old,tempest-grow,tempest-drain` | 43 | 45,574 | none |
| `FROM=4c12670 -seed 414 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 30 | 32,941 | none |
| `FROM=8ebcda1 -seed 504 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 25 | 26,855 | none |
| `FROM=9946fe3 -seed 515 -disks -nodes 3 -seconds 40 -faults upgrade:1,tempest,power-all` | 46 | 52,149 | none |
| `-seed 601 -clocks -disks -nodes 3 -odd -seconds 130 -faults tempest-grow,old,tempest-drain,power-all,tempest-backup,old-cold` | 98 | 116,695 | none |
| `FROM=4401034 -seed 602 -disks -nodes 5 -shards 20 -tls -seconds 60 -faults upgrade:2,tempest-backup,power-all,tempest-drain` | 57 | 116,151 | none |
| `-seed 603 -clocks -disks -nodes 3 -hold 10 -seconds 130 -faults with:clock=3600+clock=-3600,with:full+full+full,with:clock=-20+clock=-20+power,with:bad-sync=1+bad-sync=1+bad-sync=1,with:lag=300+lag=300+lag=300,with:clock-restart=86400+full+cut,with:bad-read=1+bad-read=1+power,with:jitter=200+jitter=200+power` | 28 | 110,805 | none |
| `-seed 604 -clocks -disks -nodes 5 -replicas 5 -shards 20 -hold 6 -seconds 130 -faults tempest-grow,rewind,mix:4,tempest-drain,rewind-cold,mix:5,tempest-backup` | 70 | 98,222 | none |
| `-seed 605 -clocks -disks -nodes 3 -bulk 1000 -flags "--memory 256MiB" -seconds 120 -faults tempest-grow,tempest-grow,power-all,tempest-drain,tempest-drain` | 58 | 290,377 | none |
| `-seed 606 -disks -nodes 3 -replicas 1 -hold 4 -seconds 100 -faults power-all,tempest-grow,with:full,tempest-drain,tempest-backup` | 40 | 171,550 | none |
| **30 runs** | **1067** | **3,548,070** | |

## The audit

All with seed 1.

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `backup` | 8 | 17,616 | none |
| `backup-s3` | 18 | 42,142 | none |
| `contract` | 1 | 6,458 | none |
| `disks` | 7 | 17,527 | none |
| `flood` | 2 | 51,117 | none |
| `hostile-bytes` | 4 | 34,534 | none |
| `large` | 7 | 13,813 | none |
| `libraries` | 13 | 42,766 | none |
| `recover` | 8 | 8,402 | none |
| `resize` | 7 | 13,847 | none |
| `rolling` | 16 | 32,953 | none |
| `secure` | 13 | 30,908 | none |
| `single` | 7 | 9,088 | none |
| `three-restarting` | 9 | 20,157 | none |
| `upgrade` | 14 | 39,704 | none |
| `fatal` | 14 | 17,462 | `deadline` 2 |
| `six-zoned` | 24 | 44,866 | `deadline` 63 |
| `workflows` | 27 | 64,063 | `deadline` 24 |
| **18 plans** | **199** | **507,423** | |

## The violations

All 89 are of `deadline`, and break P51. We found each in the audit's records, by its own rule.

| Plan | After | Late | The latest, after its time-out | Had a connection within 100 ms |
| --- | --- | --- | --- | --- |
| `six-zoned` | one `kill-all` | 48 | 2.9 s | 0 |
| `six-zoned` | one `term-all` | 15 | 1.6 s | 1 |
| `workflows` | one `kill-all` | 24 | 2.2 s | 0 |
| `fatal` | one `kill-all` | 2 | 1.04 s | 1 |

**Shown:** each request began within 2.7 s of a restart of every node, each got an answer, and no other check failed in those plans. For the eight that the audit printed, threads had waited seconds for a core.

**Assumed:** that the 87 which waited over 100 ms for a connection are the open [`late_answers`](../bugs/clients/bug-late-answers.md). We did not trace them, and check 166 found that some delay is the audit's own.
The cause of the other two is not known. `fatal` held in check 165, and one run cannot tell chance from a small regression. `contract`, `libraries`, `recover` and seeds 403 and 605 failed there and held here, which shows no fix.

Two things are no violations. Nodes crashed in `fatal`, by the panics and stack overflows that the plan sets off in handlers.
In seed 6 a message spent 15.2 s in the Go client, counting its wait behind its actor's earlier ones, for which the recorder has no limit. That figure was 17.1 s in the run of check 165.

## Not run

- The recorder's seeds 1, 3, 4, 11, 12, 14 and 701 to 703, and the audit's plans `retention`, `two-zones`, `slow-actors`, `slow-host`, `flood-large`, `watchers` and `watchers-2gib`. [Check 166](166-the-rest-of-the-promises-checked-at-version-5.md) played all but `watchers`, at version 5. So P4, P49 and P61 were not checked here.
- The audit under the race detector, the tests that the list's tables name, the first cases of fixed bugs, `make bugs`, and P102 to P106.
- Torn writes, a forced recovery with other faults than the audit's own, and running copies of a node, which are what cluster version 6 was raised for.
