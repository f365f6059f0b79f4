# A provider whose worker was killed never ran out of attempts

**Found by** an independent tester: `killed_provider_never_runs_out_of_attempts`.

**How it showed.** A Go provider's worker got SIGKILL at each attempt, as from a kernel that is out of memory. A call with three attempts had reached its service ten times when the tester stopped, and showed none used.

**Cause.** [An earlier fix](bug-fatal-call-uses-up-its-neighbours-attempts.md) stopped counting interrupted attempts. Go's pool gave that name to every end of a worker that it would not call a crash, even if the call had been alone: a kill, or a program whose workers end by themselves. The pool of Python and TypeScript already counted every end of a call that was alone.

**Fix.** An attempt is interrupted only if that takes the search a step further. One that is killed with no other call in its worker has failed, and the call's next attempt has a worker of its own, so it interrupts no others again. One that loses a worker of its own in a program whose workers end by themselves has failed too.

**What failed on the way.** At first that last kind of call was kept apart as well. That would have kept it from running in the node, as code does for which no worker can start.

**Tests.** `TestAnAttemptThatIsKilledAloneCounts`, `TestAnAttemptCountsInAWorkerThatEndsByItself`.

**Cost.** A kill from outside costs a sound call an attempt if it was alone in its worker, as it did before that earlier fix. Such a call is not parked, since a kill may be anybody's doing.
