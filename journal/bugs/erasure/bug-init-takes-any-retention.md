# `init` took a retention of a millisecond, or one that overflowed

`init_takes_any_retention`

**Who found it.** One of our testers, by reading.

**How it showed.** `retention_ms` of 1 was taken. One of 585 years wrapped round to under a millisecond, so history, and ids with `ForgetID`, would have expired at once. `--retention 500us` meant 7 days. A retention cannot be changed afterwards.

**The cause.** Only its sign was checked, and after the conversion.

**The fix.** It must be from 7 s to 100 years (`checkRetention`, in `internal/directory/found.go`). A restore keeps whatever its backup had.

**Test.** `TestBugInitTakesAnyRetention`.

**Cost.** A script that founds a cluster with under 7 s, or passes `--retention 0`, now gets an error.
