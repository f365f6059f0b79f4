# 177. The attacks at version 8

They went as [the last ones](175-the-attacks-at-version-7.md) did. A find counts once a script repeats it on unchanged programs, and passes with the trigger left out.
Each has [its own entry](README.md#bugs), or is a [known issue](../README.md#known-issues).

| Commit | Part | Minutes | Found |
| --- | --- | --- | --- |
| `5666dae` | Stored values, and turns under faults | 59 | 12: 4 lost data, and 1 paid twice. None needed a fault. 1.5 million turns under faults held |
| `5666dae` | The clients behind proxies, rotations, and calls to services | 58 | 7, of which 2 were wrong answers |
| `5666dae` | Backups to S3, upgrades, and a random operator | 58 | 5: 1 lost data behind a faulty proxy. 340 steps of the operator and 70 restores held |
| `9b92e77` | Reversed connections and tunnels | 31 | 9, no wrong answer. In 5 the status passed, or a removal was allowed, and the cluster then stopped |
| `9b92e77` | Elections on slow disks, vouches and drains | 31 | 2 that version 7 has too: a stop and a delay. No fork |
| `9b92e77` | The fixes for mail, watches, clients and backups | 33 | 8: 2 wrong answers that the fixes had left, and 6 lesser bugs that they had caused |
| `a13e17a` | The fixes for recovery | 29 | 6: 2 lost data, both caused by the fixes |
ROWS

**Every attack found something again.** Faults under load showed no wrong answer. What was lost was lost in a deploy, or by a fix that acted where the system had waited.
Two fixes were undone: [a recovery with no operator](bug-restart-during-init-needs-forced-recovery.md), and [the change of a busy pair's topic](bug-busy-pair-keeps-its-topic.md).

**Not yet attacked** are the fixes for what these attacks on fixes found, but for those to slow disks.

At `5666dae` we also played the 108 reproductions of the review before. 100 held, and 2 are open bugs. The other 6 could not be built or started.
