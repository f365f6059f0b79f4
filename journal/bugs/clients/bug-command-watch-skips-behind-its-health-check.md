# The command's watch began late, behind its health check

`command_watch_skips_behind_its_health_check`

**Who found it.** One of our testers.

**How it showed.** `keelhaul watch` without `--from`, against a node that was paused for 12 s, left out the turns of those seconds and reported nothing.

**The cause.** It waited for `/healthz` for all of `--timeout`, and only then asked where the actor was.

**The fix.** Such a watch makes no health check. Its first question fails after one attempt, and the command exits 3.

**Test.** `TestBugCommandWatchSkipsBehindItsHealthCheck`.

**Cost.** For a wrong address or certificate it [at first gave no advice](bug-watch-loses-its-advice.md).
