# A watch at a wrong address gave no advice

`watch_loses_its_advice`

**Who found it.** One of our testers, in an attack on [the fix that caused it](bug-command-watch-skips-behind-its-health-check.md).

**How it showed.** `keelhaul watch` without `--from`, and with the wrong scheme in `--url`, exited 3 as if it might work later, and did not say what to change.

**The cause.** The advice came from the health check, which such a watch no longer makes first.

**The fix.** It makes one after it has failed, and reports that error if waiting cannot cure it.

**Test.** `TestBugWatchLosesItsAdvice`.

**Cost.** Against a silent node it fails up to 5 s later.
