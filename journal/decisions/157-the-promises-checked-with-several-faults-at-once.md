# 157. The promises, checked with several faults at once

This repeats [the check](155-the-promises-checked-after-the-fixes.md) of [the promises](../../test/record/PROMISES.md) on commit `8ebcda1`, by someone who wrote none of the code.
Every node was its own process. It plays what that check left out, and then faults that no real run had played. Each run had two or three cores, on a machine
whose load average was 80 to 170, so **most runs were short of processors**. Seeds 400, 410 and 411 ran beside a drill of 300 nodes.

**No run that finished gave a wrong answer, or lost or repeated anything, and the race detector reported nothing.** Three new bugs cost only time or service:
[`stalled_watcher_keeps_its_seat`](../bugs/cluster/bug-stalled-watcher-keeps-its-seat.md) and [`watchers_take_all_connections`](../bugs/handlers/bug-watchers-take-all-connections.md) break P61,
and [`slow_host_sheds_nothing`](../bugs/cluster/bug-slow-host-sheds-nothing.md) breaks P49. The states in the list of promises are still those of `f9e6931`.

## The recorder

It can now play several faults at once, fill a disk, fail syncs and reads, drop unsynced writes, step a node's clock, delay, reorder and double packets,
and do all that during a backup, a split, a move or an upgrade. The list of promises says how. Each seed ran once. The runs also checked 557,101 reads.

| Options of `test/record/run.sh` | Faults | Messages | Cores busy | Violations |
| --- | --- | --- | --- | --- |
| `-seed 2 -nodes 3 -tls -seconds 480` | 97 | 298,396 | 84% | none |
| `-seed 3 -nodes 5 -shards 20 -tls -seconds 480` | 104 | 334,306 | 81% | none |
| `-seed 4 -nodes 7 -shards 28 -replicas 5 -seconds 420` | 105 | 276,996 | 82% | none |
| `-seed 6 -nodes 5 -shards 20 -hold 21 -seconds 160 -faults stutter:1300,stutter:1500,stutter:1330,stutter:1600` | 7 | 70,543 | 89% | none |
| `-seed 7 -nodes 3 -tls -seconds 180 -faults grow,grow,drain,old,drain,kill-all,drain,drain` | 78 | 79,633 | 88% | none |
| `-seed 8 -nodes 7 -shards 28 -tls -seconds 200 -faults deaf,mute,link,cut,halve,flap,tcp,udp,dark` | 13 | 108,980 | 92% | none |
| `-seed 10 -nodes 5 -shards 20 -seconds 180 -faults old,empty,old-cold,kill-all-empty,chase,storm,kill-all` | 68 | 90,508 | 90% | none |
| `-seed 12 -nodes 3 -tls -pin CORE -seconds 20 -faults crowd:1500,crowd:3000` | 2 | 15,024 | 69% | `deadline` 3209 |
| `-seed 13 -nodes 5 -shards 20 -bulk 3000 -seconds 120 -faults kill,shatter:30,cut,kill-all,pause` | 9 | 514,870 | 90% | `resume` 2 |
| `-seed 400 -clocks -disks -tls -hold 4 -seconds 70 -faults with:lag=200+clock=3600,with:full,with:bad-sync=1,with:bad-read=1,with:power+jitter=50,power-all,tempest-backup` | 18 | 71,711 | 73% | none |
| `-seed 401 -clocks -disks -nodes 3 -seconds 150 -faults tempest,power-all,tempest-backup,tempest-grow,tempest-drain` | 97 | 158,623 | 77% | none |
| `-seed 402 -clocks -disks -nodes 5 -replicas 5 -shards 20 -hold 18 -seconds 150 -faults mix:2,tempest,mix:2,power-all,mix:3` | 46 | 92,604 | 81% | none |
| `RACE=1 -seed 403 -disks -nodes 3 -tls -seconds 110 -flags "--memory 2GiB" -faults tempest,old,tempest-grow,tempest-drain` | 53 | 52,614 | 93% | `resume` 2 |
| `-seed 404 -clocks -nodes 3 -hold 16 -seconds 130 -faults with:clock=86400,with:clock=-3600,with:lag=200+clock=3600,with:clock-restart=20,with:clock=30+kill,with:clock-restart=-86400,with:jitter=300,with:lag=500` | 10 | 106,946 | 91% | none |
| `-seed 405 -clocks -disks -nodes 5 -shards 20 -tls -seconds 130 -faults tempest-backup,power-all,tempest-grow,tempest-drain,tempest` | 70 | 156,751 | 92% | none |
| `-seed 406 -disks -nodes 3 -hold 2 -seconds 110 -faults with:bad-sync=3+bad-sync=5,power-all,with:full+full+full,power-all,with:bad-read=1+bad-read=1,with:power+power,with:full+power,with:bad-sync=1+bad-sync=2+bad-sync=3,with:slow-disk=300+power` | 38 | 68,352 | 77% | none |
| `-seed 407 -disks -nodes 1 -replicas 1 -shards 4 -hold 1 -seconds 50 -faults power-all,with:full,power-all,with:bad-sync=3,with:bad-read=2` | 17 | 34,284 | 95% | none |
| `-seed 408 -nodes 7 -shards 28 -pin CORE -hold 7 -seconds 60 -faults halve,cut,mute` | 6 | 29,509 | 82% | none |
| `FROM=4401034 -seed 410 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 27 | 20,669 | 88% | `deadline` 5 |
| `-seed 411 -nodes 3 -tls -far 800 -hold 20 -seconds 70 -faults kill,cut,shatter:30` | 2 | 19,898 | 79% | none |
| `-seed 412 -nodes 5 -shards 20 -tls -far 800 -hold 17 -seconds 90 -faults pause,with:pause+pause,kill` | 4 | 28,602 | 72% | none |
| `FROM=4401034 -seed 413 -disks -nodes 3 -seconds 1 -faults upgrade:1` | 29 | 26,756 | 51% | none |
| `FROM=4401034 -seed 414 -nodes 5 -shards 20 -tls -seconds 1 -faults upgrade:2` | 41 | 23,331 | 94% | none |
| `RACE=1 -seed 415 -nodes 3 -hold 4 -seconds 80 -flags "--memory 2GiB" -faults storm,kill-all,empty,chase,tempest-backup` | 43 | 33,991 | 75% | none |
| **24 runs** | **984** | **2,713,897** | | |

- Seed 12 is the open `late_answers`.
- In seeds 13 and 403, actors took none of the Go client's messages for 17 to 21 s, while it had a backlog and the cores were 96 to 99% busy. Other senders waited under 12 s.
  We count that as the open [`heal_with_backlog`](../bugs/clients/bug-heal-with-backlog.md). Seed 13 had held at 4401034 on cores that were 35% busy, so a regression is not ruled out.
- In seed 410, five requests got no answer from a node that had just been killed. That kill, with the loss of power after it, seems to have taken 16 s on the busy disk,
  and the process would have kept its port meanwhile. That is not proved. Seed 413 plays the same, and held.
- In seed 405 `strace` hung on a node that was exiting, and held the run for 210 s with two nodes down, until it was killed by hand. The recorder now does that.

## The audit

With seed 1, unless another is given.

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `upgrade` | 14 | 39,789 | none |
| `two-zones` | 2 | 18,168 | none |
| `single` | 7 | 8,483 | none |
| `six-zoned` | 24 | 45,758 | `deadline` 29 |
| `workflows` | 27 | 65,281 | `deadline` 31 |
| `rolling` | 16 | 35,050 | `deadline` 7 |
| `resize` | 7 | 14,299 | `deadline` 316 |
| `contract` | 1 | 6,316 | `deadline` 10 |
| `recover`, seed 2 | 8 | 7,310 | `deadline` 50 |
| `recover`, seed 3, race detector | 8 | 7,262 | `deadline` 1,331 |
| `slow-host`, two cores | 5 | 38,554 | `placement` 1, `deadline` 11 |
| `slow-host`, three cores | 5 | 40,562 | `placement` 1 |
| `watchers-2gib` | 0 | 19,292 | `watch` 1 |
| `watchers` | 0 | | It could not finish. |
| `workflows`, seed 2, race detector | 4 | 20,987 | It could not finish. |

The late answers came up to 4.5 s late, on starved cores. In the five plans from `six-zoned` to `contract`, over nine in ten of them had waited for a new connection, so we count them as `late_answers`.
Five nodes with the race detector were too much for two cores: replicas were still behind 45 s after a fault, and the audit gave up. It then has no journals,
and calls every send lost. **That run shows nothing about answers, either way.** Its logs have no race report.

Three more runs of `slow-host` are in [its bug's file](../bugs/cluster/bug-slow-host-sheds-nothing.md).

## Three old doubts

- **Far clients** (seeds 411 and 412, 800 ms away). No actor was out of reach for over 10.8 s, also after two of five nodes were paused, which once took 18 s.
  But a message waited up to 60 s behind its actor's earlier ones: a busy actor is offered more than two to a round trip. `resume` does not count that. `deadline` allows these runs three more round trips.
- **A minority's late answer.** In 69 cuts of over 6 s, the last acknowledgement from a minority came after 3.95 s, with seven nodes on one core (seed 408). The 6.0 s of [116](116-a-lease-that-was-read-too-seldom.md) did not recur, but that was on 170 nodes.
- **The limit on watchers.** With 2 GiB a node seats exactly 4,096 and then says 429. The default 8,192 could not be reached under this machine's 20,000 open files, which is the second new bug.

## The rows that were not checked

P61 is broken, as above. For P103, `deploy/check.sh` passed, which is the validators of systemd, Docker and Kubernetes; none of the three was running here, so no cluster ran under them.
P104, P105 and P106 are still not checked here. They need hundreds of nodes or a quiet machine.

## Not run

- The recorder's seeds and the audit's plans that 155 ran, but for `recover`; the edges; the tests that the tables name; `make bugs`.
- Torn writes, two wrong clocks at once, and a forced recovery with other faults than the audit's own.
- Fixes that came after `8ebcda1`.
