# 178. The attacks at version 9

They went as [the last ones](177-the-attacks-at-version-8.md) did. Each find has [its own entry](../bugs/README.md), or is a [known issue](../../README.md#known-issues).

| Commit | Part | Minutes | Found |
| --- | --- | --- | --- |
| `349e2e3` | Splits, snapshots, the store and cut links | 60 | 5: a crash, 3 stops and a delay. 227,000 turns under real losses of power and failing disks held |
| `349e2e3` | The actor API, the command and the clients | 59 | 5: 1 wrong answer behind a proxy. 750,000 turns under faults agreed with a model |
| `349e2e3` | Upgrades, recovery, damaged disks and keys | 60 | 4: 1 lost data, in a forced recovery with two nodes of one name |
| `0f0de03` | The fixes for the sandbox and for mail | 28 | 4 that the fixes had caused: a loop of crashes, a stop and 2 delays |
| `0f0de03` | The fixes for stored values | 27 | 11, of which 6 lost data. The fixes had caused 6, and 2 of those lost data |
| `0f0de03` | The fixes for the disk, snapshots and tunnels | 30 | 3 stops that the fixes had caused or made worse. 100 losses of power and I/O errors aimed at the syncs of tables lost nothing |
| `8a7af19` | The fixes for recovery, keys and backups | 29 | 5: 1 lost data and 3 wrong answers, all after two forced recoveries. Nine upgrades under load from versions 6, 7 and 8 held, and their backups restored |
| `8a7af19` | The fixes for the clients | 30 | 5 that the fixes had caused: a crash, a wrong answer and 3 delays |
| `11c1eca` | The next fixes for replication, the sandbox and recovery | 25 | A stop and a delay that the fixes had caused |
| `06e8a73` | The next fixes for stored values | 25 | 3 that the fixes had caused: 2 lost data, and a stop |

**The three fresh attacks found no lost data and no wrong answer in plain use, or from one ordinary fault.** But none of them had stored values as its part, and the attack on those fixes found four losses in a deploy that earlier releases have too.
Every attack on a fix found a bug that the fix had caused. Two fixes were undone for that, [a flag of `recover`](../bugs/recovery/bug-recover-tokens-above.md) and [the digests of omitted fields](../bugs/values/bug-held-sum-vouches-for-a-stored-zero.md), and one [in part](../bugs/clients/bug-typescript-crowd-starts-late.md).

**Not yet attacked** are the fixes for what the last two attacks found, and those for what the attack on the clients' fixes found.

## Changed tests

Someone who had written none of them checked the changes from `8c39325` to `c78f4d3`. They reopened two bugs that had been closed too early, and made three tests stricter again. What remains:

- The simulator's slow disk has its small segments back, and seed 9,000,004 then misses the 15 s about every other time. So it left `make sim`, although the test was not wrong. It is an expected failure of [`slow_catch_up_outlasts_a_failover`](../bugs/replication/bug-slow-catch-up-outlasts-a-failover.md), and `TestSlowCatchUpLosesNothing` held it to the promises that have no time limit. It [has since been put back](../bugs/replication/bug-flush-syncs-the-log-for-each-table.md).
- After that review, `TestBugOneFailingDiskFillsTheSoundOnes` failed in CI, and then in about 6 runs of 100. Its limit had just been halved, to 512 KiB, which left no room for the writes between two measurements of the disk. It was then 768 KiB, and is now 608, which follows from the timing; the most seen was 544.
- The generator of pairs plays only the stamp of version 9, though values of version 8 stay stored.
- The router's two tests have their twins, and the removal of a go-between has its case again.
