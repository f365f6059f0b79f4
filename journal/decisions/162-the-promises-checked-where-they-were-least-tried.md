# 162. The promises, checked where they were least tried

This repeats [the check](160-the-promises-checked-after-the-last-fixes.md) of [the promises](../../test/record/PROMISES.md) on commit `4c12670`, by someone who wrote none of the code.
It plays what that check left out, and new mixtures of faults. Every node was its own process. Each run had three cores, on a machine whose load average was
about 50 to 115, and the first few shared them with builds and tests. Each was played once.

**It found no new bug, and nothing was lost or repeated,** but for what a forced recovery is documented to lose. The race detector, in one run, reported nothing.
Four runs of 23 failed: two for the open [`late_answers`](../bugs/clients/bug-late-answers.md), one for want of open files, and one in which **timers fired early because four clocks of seven were wrong**.
These runs do not provoke the wrong answers of the README's known issues, and say nothing of them.

## The recorder

Seeds 601 to 609 are new. They have several wrong clocks at once, every disk full or failing at once, four or five faults at once, and power cuts with one replica. The runs also checked 655,792 reads.

| Options of `test/record/run.sh` | Faults | Messages | Cores busy | Violations |
| --- | --- | --- | --- | --- |
| `-seed 1 -nodes 3 -seconds 480` | 102 | 431,528 | 56% | none |
| `-seed 2 -nodes 3 -tls -seconds 480` | 108 | 394,336 | 63% | none |
| `-seed 3 -nodes 5 -shards 20 -tls -seconds 480` | 104 | 363,786 | 75% | none |
| `-seed 4 -nodes 7 -shards 28 -replicas 5 -seconds 420` | 107 | 309,199 | 75% | none |
| `-seed 12 -nodes 3 -tls -pin CORE -seconds 20 -faults crowd:1500,crowd:3000` | 3 | 28,513 | 39% | `deadline` 3,621 |
| `-seed 14 -nodes 3 -tls -pin CORE -bulk 3000 -seconds 10 -faults shatter:50 -flags "--memory 256MiB"` | 3 | 177,844 | 25% | none |
| `-seed 36 -nodes 3 -replicas 1 -hold 12 -seconds 70 -faults quiet-move-kill:150` | 11 | 9,590 | 59% | none |
| `-seed 601 -clocks -disks -nodes 3 -odd -seconds 130 -faults tempest-grow,old,tempest-drain,power-all,tempest-backup,old-cold` | 100 | 125,629 | 82% | none |
| `FROM=4401034 -seed 602 -disks -nodes 5 -shards 20 -tls -seconds 60 -faults upgrade:2,tempest-backup,power-all,tempest-drain` | 69 | 48,147 | 80% | none |
| `-seed 603 -clocks -disks -nodes 3 -hold 10 -seconds 130 -faults with:clock=3600+clock=-3600,with:full+full+full,with:clock=-20+clock=-20+power,with:bad-sync=1+bad-sync=1+bad-sync=1,with:lag=300+lag=300+lag=300,with:clock-restart=86400+full+cut,with:bad-read=1+bad-read=1+power,with:jitter=200+jitter=200+power` | 28 | 102,993 | 88% | none |
| `-seed 604 -clocks -disks -nodes 5 -replicas 5 -shards 20 -hold 6 -seconds 130 -faults tempest-grow,rewind,mix:4,tempest-drain,rewind-cold,mix:5,tempest-backup` | 70 | 95,929 | 89% | none |
| `-seed 605 -clocks -disks -nodes 3 -bulk 1000 -flags "--memory 256MiB" -seconds 120 -faults tempest-grow,tempest-grow,power-all,tempest-drain,tempest-drain` | 62 | 286,833 | 90% | none |
| `-seed 606 -disks -nodes 3 -replicas 1 -hold 4 -seconds 100 -faults power-all,tempest-grow,with:full,tempest-drain,tempest-backup` | 40 | 190,794 | 74% | none |
| `-seed 607 -clocks -disks -nodes 4 -far 200 -odd -hold 6 -seconds 120 -faults tempest-backup,old-most,tempest-grow,power-all,empty,tempest-drain` | 29 | 62,540 | 41% | none |
| `RACE=1 -seed 608 -disks -nodes 3 -seconds 90 -flags "--memory 2GiB" -faults tempest-backup,empty,tempest-grow,power-all` | 56 | 44,751 | 90% | none |
| `-seed 609 -clocks -disks -nodes 7 -shards 28 -tls -hold 5 -seconds 90 -faults tempest-backup,with:clock=3600+clock=3600+clock=3600+clock=3600,halve,tempest-drain,with:power+power+power+full` | 52 | 76,609 | 72% | `resume` 3, `timers` 1,817 |
| **16 runs** | **944** | **2,749,021** | | |

Seed 14 is the first case of `heal_with_backlog`, and held. That bug shows only sometimes, and stays open.

## The audit

| Plan | Seed | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- | --- |
| `two-zones` | 1 | 2 | 19,464 | none |
| `disks` | 2 | 7 | 19,689 | none |
| `recover` | 2 | 8 | 8,500 | none |
| `upgrade` | 2 | 14 | 40,497 | none |
| `watchers-2gib` | 2 | 0 | 15,398 | none |
| `backup` | 2 | 8 | 18,633 | `deadline` 3 |
| `watchers` | 1 | 0 | 15,443 | `watch` 3 |

## The violations

- **`deadline`, in seed 12 and `backup`,** breaks P51, and is `late_answers`. Seed 12 aims at that bug; its latest answer came 3.0 s after its time-out.
  The three in `backup` were up to 1.3 s late, just after all nodes were killed, and each had waited over half a second for its connection.
- **`timers` in seed 609.** Four clocks of seven were put an hour ahead for 5 s, twice. The cluster took their time, and fired timers early, each once. Its time was right again within a second of theirs.
  Promise 4 covers one wrong clock, and [the guarantees](../../docs/guarantees.md) say that most wrong clocks move timers. We do not count it as a bug, since most clocks that step forward look just like most clocks that are being set right.
  But P21 has no such words, so its row now names this run, and it was afterwards [opened as a bug](../bugs/calls/bug-most-clocks-ahead-fire-early.md). The three of `resume` are waits of an hour in a run of two minutes: the recorder reckoned them from those turns' times.
- **`watch` in `watchers`.** The plan wants 8,192 seats, which take more than this machine's 20,000 open files. The node seated 4,214, said 429 to the rest and took a send, [as its fix intends](../bugs/handlers/bug-watchers-take-all-connections.md).
  The watcher that was to stall got no seat, so none was freed. **The default limit is still not shown.**

## P103 to P106

None could be checked as it is written. This is as near as we came.

- **P103.** No systemd, Docker engine or Kubernetes was running. Three nodes ran the unit's command line and `node.yaml`, each as process 1 in a read-only root with no `/tmp`, as user 65532, with no capabilities.
  Under load one was stopped, another killed, and both restarted. All 7,400 events were right, a backup was taken, and every SIGTERM gave exit 0.
  The 60 system calls that `strace` saw are all in the unit's `@system-service`, and the sockets were of families that it allows. It did not trace `read`, `write` and four calls for waiting.
- **P104** needs dozens of machines, and is not checked.
- **P105.** `keelhaul drill pause storm split --nodes 100`, on six cores: a third of the size. Every promise and check of the histories held, and no healthy node lost its lease.
  Displaced actors waited 3.8, 3.1 and 4.3 s, and every shard served 10.7 s after the heal. **The drill exited 1 for five targets of speed:** the bystanders' p99 was 77 to 113 ms where we aim at 50, and had been 81 to 172 before the faults, and taking shards back cost 630 ms where we aim at 500.
- **P106.** The commands work, and gave no wrong answer, but six cores of a busy machine cannot repeat the README's figures. `keelhaul bench local --secure` saturated at 30,600 events a second, at 168 µs each.
  In `keelhaul drill flood` the Go client kept 129% of saturation, and single HTTP sends **70%, below the README's 76 to 119%**. The flood had two cores where it should have four. No node took over 330 MiB.

## Two faults of the tools, mended

- The audit's forgeries now pass over the letters that a recovery excuses. The record on which `recover` failed in the last check now passes, with those three lies caught.
  Three more forgeries had the same fault, and `TestForgeriesPassOverLettersThatARecoveryExcuses` shows all six. No check changed.
- An interrupted `grow` drill adds no further doubling of nodes: `TestAnInterruptedGrowthAddsNoNodes`.

Both tests fail without their change. The checker wrote these two changes, so someone else must check them.

## A first look at version 5

These ran on `e9ac267`, which has later fixes and cluster version 5. They are no check of that commit as a whole.

| Options of `test/record/run.sh` | Faults | Messages | Violations |
| --- | --- | --- | --- |
| `-seed 33 -nodes 3 -hold 6 -seconds 80 -faults quiet-rewind-cold,rewind-cold,quiet-rewind-cold,rewind` | 9 | 30,250 | none |
| `-seed 34 -nodes 3 -hold 8 -seconds 50 -faults old-most,old-all,old-most` | 4 | 43,904 | none |
| `FROM=4c12670 -seed 414 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 30 | 27,824 | none |
| `FROM=8ebcda1 -seed 504 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 25 | 25,955 | none |
| `-seed 610 -clocks -disks -nodes 7 -shards 28 -tls -hold 5 -seconds 60 -faults with:clock=3600+clock=3600+clock=3600,tempest-backup,with:clock=-3600+clock=-3600+clock=-3600` | 8 | 81,638 | none |
| `FROM=4c12670 -seed 611 -disks -nodes 5 -shards 20 -hold 6 -seconds 75 -faults upgrade:2,old,power-all,tempest-backup,rewind-cold,tempest-drain` | 57 | 63,523 | none |

Seed 610 is like 609, with three wrong clocks of seven, and no timer was early. The audit's `single` and `recover` held with seed 1.

## Not run

- The recorder's other seeds and the audit's other plans, which the last check ran; the edges; the tests that the list's tables name; `make bugs`.
- Torn writes, running copies of a node, and a forced recovery with other faults than the audit's own.
