# 175. The attacks at version 7

An outside tester made `379c13b` lose data in eight ways, and ours found over 100 more bugs. Random faults under load had found almost none of them.
Nearly all came from reading the code for what it assumes, and then arranging that on real processes.

So each fix is attacked in the same way, by someone who did not write it, and other testers attack the parts that nobody has changed. They get the promises and the known bugs, and not our view of what is safe.
A find counts once a script repeats it on unchanged programs, and passes with the trigger left out. Each has [its own entry](../bugs/README.md), or is a [known issue](../../README.md#known-issues).

| Commit | Part | Minutes | Found |
| --- | --- | --- | --- |
| `379c13b` | Turns, mail, timers and calls | 50 | 3, none of them a wrong answer |
| `379c13b` | The clients and the HTTP API | 37 | 4, of which 2 were wrong answers |
| `379c13b` | Backup, restore and recovery | 45 | 3: 1 lost data, 2 were wrong answers |
| `7d98a62` to `ed90b3d` | The fix for votes | 26 | 1 delay that the fix had caused. No fork in some 2,500 elections and 86,700 sends |
| `1145f74` | The fixes for bodies and for the status | 20 | 7 |
| `fb6e324` | Sandboxes that only rehearse | 22 | 4 that the fix had caused |
| `fb6e324` | The fixes for backups and the keys of calls | 17 | 3 wrong answers, 2 of them caused by the fixes |
| `e5b135b` | Stamps on stored values | 18 | 9: 2 lost data, and 1 paid twice. An upgrade from `379c13b` under load held, as did a restore of its backup |
| `e5b135b` | The fixes in the clients | 19 | 5 that the fixes had caused |
| `a1fff7e` | The second fixes of the sandbox | cut short | 2 that those had caused, each a loop of restarts or waits |
| `266204d` | Elections on slow disks, the store under lost power, splits and moves | 53 | 2: a stop after a vouch, and a delay. No fork or loss with three or five replicas |
| `266204d` | The three clients, the command, and calls to services | 27 | 7: 3 wrong answers, a crash that a fix had caused, a delay, 2 small |
| `266204d` | Upgrades, `recover`, `vouch` and keys | 42 | 5, none of them a wrong answer. Upgrades from `379c13b`, and the way back, held under faults |
| `6180092` | The replay of a damaged log, and other fixes of recovery | 22 | 2 that lost data, one of them caused by the fix. A lead gave a third |
| `769ae3d` | The fixes for cut links and for disks | 32 | 4 waits that the fixes had left |
| `114ac39` | The fixes for mail, timers, calls and scans | 25 | 3 that the fixes had left, 1 of them a wrong answer |
| `36881e0` | The second fixes in the clients | 12 | 3: a wrong answer that a fix had left, and a crash and a delay that fixes had caused |
| `00d175a` | Stamps, after their fixes | 16 | 5: a wrong answer, and 4 false refusals that the stamps had caused |
| `c52cbc7` | The fixes for `vouch`, and the trails of mail | 18 | 3: mail applied twice, a stop that a fix had caused, and a variant of an open bug |
| `b4e7f7c` | What a recovery's plan promises | 15 | 1 that the fix had caused, and that could lose data |
| `c2c209c` | The third fixes in the clients and for vast numbers | 11 | 1 false refusal that a fix had caused |

**Every attack found something,** and most attacks on a fix found a bug that it had caused. Most were shorter than the half hour that we aim at.
Not yet attacked are the fixes for what was found at `114ac39`, `00d175a`, `b4e7f7c` and `c2c209c`, and for the mail at `c52cbc7`.

At `05a29ac` we played again the scripts of the 118 first finds that are fixed, and all held.

## Changed tests

Each commit that begins "Change a test" was checked by someone who had not written it. These were not simply as strict as before:

- `19a2a1b` gives up that a call behind a made-up key keeps its key, which is open as `generated_key_pays_twice`. What it took from the tests of recovery is back in `6dec332`.
- `9dda1f1` expects 400 for some sound bodies. The old test was not wrong; the fix of a crash gave that up, and it is open as `checksum_like_a_vast_number`.
- `3a539d6` expects more mail to be parked after a recovery that has lost a turn.
- `266204d`, `5eeef94` and `4ea3680` let the oracle of the pairs accept a few refusals, each of which keeps a pointer from being lost.
- `d31c761` moved the seed at which `make sabotage` begins a search. That only saved time, and was undone.

Two edits were made outside such a commit: `7d56ecc` cut a workload from 5,000 items to 2,000, and passes with either; `17a4570` expects a wait where there was a refusal.
