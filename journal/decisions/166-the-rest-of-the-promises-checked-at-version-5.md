# 166. The rest of the promises, checked at version 5

This plays what [the last check](165-the-promises-checked-at-version-5.md) of [the promises](../../test/record/PROMISES.md) left out, on commit `9946fe3`, and follows up its two doubts. The checker wrote none of the code.
Every node was its own process. Each run had three cores unless we say otherwise, on a machine whose load average was about 45 to 85. Every run that was played is listed.

**No run gave a wrong answer, or lost or repeated anything, and we found no new bug.** The only violations were of `deadline`, which breaks P51.
These runs do not provoke the wrong answers of the README's known issues, and say nothing of them, or of fixes after `9946fe3`.

## The recorder

Seeds from 701 are new, and have several faults at once.

| Options of `test/record/run.sh` | Faults | Messages | Violations |
| --- | --- | --- | --- |
| `-seed 1 -nodes 3 -seconds 480` | 104 | 369,074 | none |
| `-seed 3 -nodes 5 -shards 20 -tls -seconds 480` | 104 | 363,904 | none |
| `-seed 4 -nodes 7 -shards 28 -replicas 5 -seconds 420` | 106 | 299,936 | none |
| `-seed 11 -nodes 3 -seconds 160 -faults slow-disk:400,slow-disk:2000,stammer:200,pause,dark,kill,term` | 7 | 139,414 | none |
| `-seed 12 -nodes 3 -tls -pin CORE -seconds 20 -faults crowd:1500,crowd:3000` | 3 | 25,307 | `deadline` 5,080 |
| `-seed 14 -nodes 3 -tls -pin CORE -bulk 3000 -seconds 10 -faults shatter:50 -flags "--memory 256MiB"` | 3 | 178,851 | none |
| `-seed 701 -clocks -disks -nodes 5 -shards 20 -tls -odd -hold 6 -seconds 110 -faults tempest-grow,old-most,mix:3,power-all,tempest-drain,rewind-cold,tempest-backup` | 58 | 95,777 | none |
| `-seed 702 -disks -nodes 4 -hold 5 -seconds 110 -faults with:full+power+cut,old-cold,tempest-grow,kill-all-empty,with:bad-sync=3+jitter=100+pause,move-kill:100,tempest-drain,old` | 28 | 123,751 | none |
| `-seed 703 -clocks -disks -nodes 3 -tls -bulk 300 -hold 5 -seconds 100 -faults mix:3,empty,tempest-backup,old-all,tempest,power-all,chase` | 56 | 223,041 | none |

Seed 12 aims at the open [`late_answers`](../bugs/clients/bug-late-answers.md), and its latest answer came 3.0 s after its time-out. Seed 14 aims at `heal_with_backlog`, which shows only sometimes, and stays open.

## The audit

All with seed 1.

| Plan | Faults | Sends answered 200 | Violations |
| --- | --- | --- | --- |
| `flood-large` | 2 | 19,865 | none |
| `retention` | 11 | 23,595 | none |
| `slow-actors` | 1 | 21,597 | none |
| `slow-host` | 5 | 23,431 | none |
| `two-zones` | 2 | 19,423 | none |
| `watchers-2gib` | 0 | 13,832 | none |
| `six-zoned` | 22 | 46,781 | `deadline` 85 |

## The late answers in `contract` that had a connection

**Those that we could trace are not `late_answers`. They were delayed on the audit's side.**

We built the node and the audit with a throw-away patch. The node noted when a request reached its socket (from `TCP_INFO`), when its handler began, and when it wrote the answer.
The audit noted the answer's first byte. We played `contract` six times on three cores, which gave one late answer, and that had waited 854 ms for a connection.
To get more, we played it six times on two cores, which gave 1, 2, 4, 15, 29 and 47.

In those runs, 14 requests had a connection within 100 ms and ended over a second after their time-out, counting any that the audit excuses for the kill. **In all 14, that second passed after the node had answered:**

- It wrote 11 answers within their time-out, counted from their arrival. The audit had them 1.2 to 2.1 s later.
- The other three allowed 3 to 500 ms. The audit saw their first byte after 32 to 291 ms, and noted their end over 1.5 s later.

In this plan the audit itself starts 500 sends of 400 KiB and 20 batches at once, in the process that times the answers and on the nodes' cores.
The record of check 165 has no such trace, so for its answers (three, not two, had their connection within 6 ms) this is the likely cause, and not a proven one.
We did not change the audit, and every late answer still counts. Those that wait for a connection we still put down to `late_answers`, though part of that wait may be the audit's too.

## Did `six-zoned` get worse?

**We found no sign of it.** The 29 late answers of [check 160](160-the-promises-checked-after-the-last-fixes.md) were at `f6f7255`. Of check 165's 164, 152 followed one `kill-all` and the rest one `term-all`.
So the count is in effect that of two restarts, and a late batch counts once for each of its messages.

We played `4c12670` and `9946fe3` at the same time, with the same audit and seed, on three cores each. To see more restarts we also gave that cluster only those two faults, and swapped the cores between rounds.

| Faults | Late at `4c12670` | Late at `9946fe3` |
| --- | --- | --- |
| `six-zoned` as it is | 6 | 85 |
| `kill-all`, 6 times | 0 | 0 |
| The same, cores swapped | 49 | 5 |
| `term-all`, 10 times | 44 | 7 |
| The same, cores swapped | 6 | 12 |
| **In all** | **105** | **109** |
| The latest, after its time-out | 2.0 s | 2.1 s |

All came after every node had been restarted, and all but six had waited over 100 ms for a connection. The 85 followed a single `term-all`.
One commit's counts differ as much from round to round as the two commits' do, so a small regression would not show.

Check 165 had the same doubt of `recover`. Its seeds 1 to 4 were played side by side earlier, apart from this check, and had one late answer at `4c12670` and one at `9946fe3`.

## Not run

- The plan `watchers`, which needs more than this machine's 20,000 open files.
- The runs of check 165, the tests that the list's tables name, `make bugs`, and P103 to P106.
- Torn writes, running copies of a node, and a forced recovery with other faults than the audit's own.
