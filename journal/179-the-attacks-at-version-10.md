# 179. The attacks at version 10

They went as [the last ones](178-the-attacks-at-version-9.md) did. Each find has [its own entry](README.md#bugs), or is a [known issue](../README.md#known-issues).

| Commit | Part | Minutes | Found |
| --- | --- | --- | --- |
| `e99b7de` | The sandbox, the store, and turns under faults | 56 | 5: 1 lost data, by an injected error that no disk gave; 2 stops and 2 delays. 561,000 turns under faults and some 100 losses of power held |
| `e99b7de` | The clients, and stored values in deploys | 58 | 12, of which **10 lost data in a deploy with no fault**, most in binary states. 258,000 turns of the three clients under faults held |
| `e99b7de` | Backup, recovery, nodes and upgrades | 58 | 7: 4 lost data, each after a forced recovery |
| `d311803` | The fixes for stored values | 25 | 6. The fixes had caused 4, and one of those lost data. Another had made a refusal into a misreading |
| `d4dfc57` | The fixes for recovery | 23 | 3, all after a recovery that was abandoned or had a rival. The fixes had caused or worsened 2 |
| `d311803` | The fixes for the store, replication and the quarantine | 25 | A crash that a fix had caused. Some 270 losses of power during flushes condemned no store. The checker was at fault in 133 of them, which so say nothing of lost turns |
| `b12394c` | The fixes for the clients | 23 | A stop, a delay and a small one |
SECOND

## The broad checks

- `make promises` at `e99b7de`, on busy cores: 26 runs, with 980 faults and 5.3 million messages, and all the edges. No answer was wrong. Seeds 12 and 14 missed their time limits, and are the open bugs `late_answers` and `heal_with_backlog`.
- A loaded cluster of `379c13b` was upgraded to `cbf1265` with `FROM=379c13b` and the fault `upgrade`, on three nodes (seed 601) and on five (602). In 76 faults there was no violation.
- Of the 108 reproductions from the first review, 100 hold at `cbf1265`. Two are open bugs. Six could no longer be built or started as they were written; four of those have a passing test here, and two are open.
- The generator of pairs is in [its own entry](pairs-of-releases.md).

## Changed tests

Two people who had written none of them checked the changes. Seed 9,000,004 is back in `make sim`, since [a flush now syncs the log once](bug-flush-syncs-the-log-for-each-table.md). The simulator's extra time for slow disks stays: without it six runs of six fail.
Several tests became expected failures when the fix that they guarded was undone.
