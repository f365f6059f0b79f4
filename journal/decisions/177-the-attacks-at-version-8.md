# 177. The attacks at version 8

They went as [the last ones](175-the-attacks-at-version-7.md) did. A find counts once a script repeats it on unchanged programs, and passes with the trigger left out.
Each has [its own entry](../bugs/README.md), or is a [known issue](../../README.md#known-issues).

| Commit | Part | Minutes | Found |
| --- | --- | --- | --- |
| `5666dae` | Stored values, and turns under faults | 59 | 12: 4 lost data, and 1 paid twice. None needed a fault. 1.5 million turns under faults held |
| `5666dae` | The clients behind proxies, rotations, and calls to services | 58 | 7, of which 2 were wrong answers |
| `5666dae` | Backups to S3, upgrades, and a random operator | 58 | 5: 1 lost data behind a faulty proxy. 340 steps of the operator and 70 restores held |
| `9b92e77` | Reversed connections and tunnels | 31 | 9, no wrong answer. In 5 the status passed, or a removal was allowed, and the cluster then stopped |
| `9b92e77` | Elections on slow disks, vouches and drains | 31 | 2 that version 7 has too: a stop and a delay. No fork |
| `9b92e77` | The fixes for mail, watches, clients and backups | 33 | 8: 2 wrong answers that the fixes had left, and 6 lesser bugs that they had caused |
| `a13e17a` | The fixes for recovery | 29 | 6: 2 lost data, both caused by the fixes |
| `c4b1852` | The fixes for stored values | 27 | 7: 2 losses that the fixes had left, and a crash of all nodes and 4 stops or delays that they had caused. Upgrades from versions 6 and 7 under load held |
| `8f2a2bb` | The fixes for parked messages, scans and histories | 25 | 3: a loop of crashes that version 7 has too, a wrong answer that a fix had left, and a delay |
| `0b40e4a` | The fixes for slow disks | 26 | 1 stop of the cluster that a fix had caused |

**Every attack found something again.** Faults under load showed no wrong answer. What was lost was lost in a deploy, or by a fix that acted where the system had waited.
Two fixes were undone: [a recovery with no operator](../bugs/cluster/bug-restart-during-init-needs-forced-recovery.md), and [the change of a busy pair's topic](../bugs/mail/bug-busy-pair-keeps-its-topic.md).

**Not yet attacked** are the fixes for what these attacks on fixes found, but for two on slow disks.

At `645af15` we played again the scripts of the 121 first finds that are fixed, and all held.
At `5666dae` we also played the 108 reproductions of the review before. 100 held, and 2 are open bugs. The other 6 could not be built or started.

The simulator played 3,000 of the seeds that guard the vote, from 4,000,001, after the first fixes for elections and links and before the later ones. All kept every invariant.

## Changed tests

Each commit that begins "Change a test" up to `8c39325` was checked by someone who had not written it. These are not simply as strict as before:

- `4785a82` loosened new scenarios of the simulator after they had failed. [Most of that was put back](the-slow-disks-get-their-rounds-back.md). With small segments on the slow disk, seeds 9,000,001, 04, 11 and 17 still fail, by lateness, a 503 or their use of memory, and have not been traced.
- `1e1e0f2` holds two tests of the router at version 7, and they have no twin at version 8.
- `e28601c` drops the case of a go-between that is removed while it serves, which is now refused.

Four safeguards survived `make sabotage`, because a newer one, or a tunnel, did their work in the test's story. One test has a tighter limit now, and three also run at version 7.
