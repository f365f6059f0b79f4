# 175. The attacks at version 7

An outside tester made `379c13b` lose data in eight ways, and ours found over 100 more bugs. Random faults under load had found almost none of them.
Nearly all came from reading the code for what it assumes, and then arranging that on real processes.

So each fix is attacked in the same way, by someone who did not write it, and other testers attack the parts that nobody has changed. They get the promises and the known bugs, and not our view of what is safe.
A find counts once a script repeats it on unchanged programs, and passes with the trigger left out. Each has [its own entry](README.md#bugs), or is a [known issue](../README.md#known-issues).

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
