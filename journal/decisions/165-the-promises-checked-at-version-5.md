# 165. The promises, checked at version 5

This repeats [the check](160-the-promises-checked-after-the-last-fixes.md) of [the promises](../../test/record/PROMISES.md) on commit `a8349d6`, by someone who wrote none of the code.
Every node was its own process. Each run had three cores, on a machine whose load average was about 60 to 105. Other tests shared the machine, above all in the first minutes. Each was played once.

**No run gave a wrong answer, or lost or repeated anything,** but for what a forced recovery is documented to lose. The race detector, in one run, reported nothing. The checks of `edges.py` held.
**2 of the recorder's 29 runs failed, and 5 of the audit's 18 plans,** all for lateness of kinds that earlier checks saw too.
These runs do not provoke the wrong answers of the README's known issues, and say nothing of them.

## The recorder

The runs also checked 774,408 reads.

| Options of `test/record/run.sh` | Faults | Messages | Violations |
| --- | --- | --- | --- |
| `-seed 2 -nodes 3 -tls -seconds 480` | 110 | 339,672 | none |
| `-seed 5 -nodes 3 -tls -seconds 180 -faults empty,old,old-cold,kill-all-empty,kill-all,term-all,chase` | 56 | 173,271 | none |
| `-seed 6 -nodes 5 -shards 20 -hold 21 -seconds 160 -faults stutter:1300,stutter:1500,stutter:1330,stutter:1600` | 8 | 100,504 | none |
| `-seed 7 -nodes 3 -tls -seconds 180 -faults grow,grow,drain,old,drain,kill-all,drain,drain` | 92 | 118,651 | none |
| `-seed 8 -nodes 7 -shards 28 -tls -seconds 200 -faults deaf,mute,link,cut,halve,flap,tcp,udp,dark` | 14 | 170,589 | none |
| `-seed 9 -nodes 3 -tls -seconds 170 -faults mtu,mtu-in,mtu-out,loss:50,loss-in:60,loss-out:60,narrow:1000` | 7 | 111,225 | none |
| `-seed 10 -nodes 5 -shards 20 -seconds 180 -faults old,empty,old-cold,kill-all-empty,chase,storm,kill-all` | 89 | 163,584 | none |
| `-seed 13 -nodes 5 -shards 20 -bulk 3000 -seconds 120 -faults kill,shatter:30,cut,kill-all,pause` | 9 | 453,089 | none |
| `-seed 25 -nodes 4 -shards 24 -hold 30 -bulk 200 -seconds 150 -faults loss:50,mtu` | 5 | 128,767 | none |
| `-seed 31 -nodes 3 -odd -hold 5 -seconds 40 -faults kill,cut,pause,kill-all` | 6 | 49,360 | none |
| `-seed 32 -nodes 5 -shards 20 -hold 10 -seconds 60 -faults rewind` | 5 | 43,278 | none |
| `-seed 33 -nodes 3 -hold 6 -seconds 80 -faults quiet-rewind-cold,rewind-cold,quiet-rewind-cold,rewind` | 9 | 36,047 | none |
| `-seed 34 -nodes 3 -hold 8 -seconds 50 -faults old-most,old-all,old-most` | 4 | 41,401 | none |
| `-seed 35 -nodes 3 -hold 12 -seconds 80 -faults move-kill:100,quiet-move-kill:100,quiet-move-kill,move-kill` | 24 | 40,864 | none |
| `-seed 36 -nodes 3 -replicas 1 -hold 12 -seconds 70 -faults quiet-move-kill:150` | 10 | 12,933 | none |
| `-seed 37 -nodes 5 -shards 20 -seconds 60 -faults quiet-vanish,reject` | 3 | 48,660 | none |
| `-seed 38 -nodes 3 -tls -hold 14 -seconds 45 -faults strangers:1000,unread:600,spaces:50` | 3 | 80,426 | none |
| `-seed 39 -nodes 3 -seconds 40 -faults oversize,quiet-oversize` | 7 | 29,664 | none |
| `-seed 401 -clocks -disks -nodes 3 -seconds 150 -faults tempest,power-all,tempest-backup,tempest-grow,tempest-drain` | 96 | 170,723 | none |
| `-seed 402 -clocks -disks -nodes 5 -replicas 5 -shards 20 -hold 18 -seconds 150 -faults mix:2,tempest,mix:2,power-all,mix:3` | 46 | 126,480 | none |
| `RACE=1 -seed 403 -disks -nodes 3 -tls -seconds 110 -flags "--memory 2GiB" -faults tempest,old,tempest-grow,tempest-drain` | 65 | 34,884 | `resume` 1 |
| `FROM=4c12670 -seed 414 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 30 | 32,715 | none |
| `FROM=8ebcda1 -seed 504 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 25 | 28,882 | none |
| `-seed 601 -clocks -disks -nodes 3 -odd -seconds 130 -faults tempest-grow,old,tempest-drain,power-all,tempest-backup,old-cold` | 99 | 115,117 | none |
| `FROM=4401034 -seed 602 -disks -nodes 5 -shards 20 -tls -seconds 60 -faults upgrade:2,tempest-backup,power-all,tempest-drain` | 57 | 105,524 | none |
| `-seed 603 -clocks -disks -nodes 3 -hold 10 -seconds 130 -faults with:clock=3600+clock=-3600,with:full+full+full,with:clock=-20+clock=-20+power,with:bad-sync=1+bad-sync=1+bad-sync=1,with:lag=300+lag=300+lag=300,with:clock-restart=86400+full+cut,with:bad-read=1+bad-read=1+power,with:jitter=200+jitter=200+power` | 28 | 117,303 | none |
| `-seed 604 -clocks -disks -nodes 5 -replicas 5 -shards 20 -hold 6 -seconds 130 -faults tempest-grow,rewind,mix:4,tempest-drain,rewind-cold,mix:5,tempest-backup` | 69 | 74,822 | none |
| `-seed 605 -clocks -disks -nodes 3 -bulk 1000 -flags "--memory 256MiB" -seconds 120 -faults tempest-grow,tempest-grow,power-all,tempest-drain,tempest-drain` | 68 | 313,350 | `deadline` 3 |
| `-seed 606 -disks -nodes 3 -replicas 1 -hold 4 -seconds 100 -faults power-all,tempest-grow,with:full,tempest-drain,tempest-backup` | 40 | 202,085 | none |
| **29 runs** | **1084** | **3,463,870** | |

## The audit

All with seed 1.

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `backup` | 8 | 16,229 | none |
| `backup-s3` | 18 | 43,667 | none |
| `disks` | 7 | 17,694 | none |
| `fatal` | 14 | 18,024 | none |
| `flood` | 2 | 49,828 | none |
| `hostile-bytes` | 4 | 37,727 | none |
| `large` | 7 | 12,603 | none |
| `resize` | 7 | 13,722 | none |
| `rolling` | 16 | 33,162 | none |
| `secure` | 13 | 31,060 | none |
| `single` | 7 | 8,990 | none |
| `three-restarting` | 9 | 20,184 | none |
| `upgrade` | 14 | 39,718 | none |
| `contract` | 1 | 8,238 | `deadline` 6 |
| `libraries` | 15 | 38,983 | `deadline` 3 |
| `recover` | 8 | 8,310 | `deadline` 1 |
| `six-zoned` | 19 | 47,158 | `deadline` 164 |
| `workflows` | 25 | 64,342 | `deadline` 31 |
| **18 plans** | **194** | **509,639** | |

## The violations

- **`deadline`** breaks P51. The latest answer came 3.8 s after its time-out, in `six-zoned`, which had 164 such answers where check 160 had 29. We did not find out whether the code or the load made that difference.
  Those that the audit printed came just after nodes were killed, while threads waited seconds for a core, and most had waited over 100 ms for a connection. We count those as the open [`late_answers`](../bugs/clients/bug-late-answers.md), as that check did.
  **Not all are shown to be that bug:** two in `contract`, after a kill under overload, had their connection within 6 ms, and we did not trace those that were not printed.
  The three in seed 605 were up to 1.2 s late, at one moment when a cluster that had grown kept its three cores wholly busy. That seed held in [check 162](162-the-promises-checked-where-they-were-least-tried.md).
- **`resume` in seed 403** breaks P29. After a heal the Go client, which had a backlog, waited 17.1 s, with the race detector on cores that were wholly busy. Other sends waited 6.0 s.
  That fits the open [`heal_with_backlog`](../bugs/clients/bug-heal-with-backlog.md). The seed failed so in [check 157](157-the-promises-checked-with-several-faults-at-once.md), and held in check 160.

## After later fixes

Two fixes for `recovery_prefers_a_copy` (up to `667e118`) and one for a restless leader of the directory (`bc1500f`) came while this ran. A last one, which `2f2924b` has, holds the new rows of marks back until cluster version 5. They changed no row's state. These few runs are no check of those commits as a whole, and do not aim at those bugs.

| Commit | Run | Faults | Messages | Violations |
| --- | --- | --- | --- | --- |
| `667e118` | the audit's `recover` | 8 | 8,151 | none |
| `667e118` | `FROM=4c12670 -seed 414 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 30 | 32,607 | none |
| `667e118` | `-seed 505 -disks -nodes 4 -hold 6 -seconds 90 -faults old-most,with:power+power,old,with:full+full,kill-all-empty,tempest` | 29 | 78,284 | none |
| `bc1500f` | the audit's `recover` | 8 | 8,234 | `deadline` 6 |
| `bc1500f` | `-seed 505 -disks -nodes 4 -hold 6 -seconds 90 -faults old-most,with:power+power,old,with:full+full,kill-all-empty,tempest` | 28 | 78,749 | none |
| `2f2924b` | the audit's `recover` | 8 | 8,221 | `deadline` 5 |
| `2f2924b` | `FROM=4c12670 -seed 414 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 30 | 34,405 | none |
| `2f2924b` | `-seed 505 -disks -nodes 4 -hold 6 -seconds 90 -faults old-most,with:power+power,old,with:full+full,kill-all-empty,tempest` | 28 | 79,081 | none |

The late answers that were printed for `bc1500f` came just after all nodes were killed, and had waited over 100 ms for a connection.
The runs of `2f2924b` had a much quieter machine, so other work alone does not explain late answers. `recover` had none in check 160 or at `667e118`, and a regression is not ruled out.

## Not run

- The recorder's seeds 1, 3, 4, 11, 12 and 14, and the audit's plans `retention`, `two-zones`, `slow-actors`, `slow-host`, `flood-large`, `watchers` and `watchers-2gib`. So the fix for P49 was not checked here.
- The audit under the race detector, the tests that the list's tables name, the first cases of fixed bugs, `make bugs`, and P103 to P106.
- Torn writes, running copies of a node, and a forced recovery with other faults than the audit's own.
