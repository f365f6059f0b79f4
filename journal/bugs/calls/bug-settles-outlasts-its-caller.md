# A call that was given up went on waiting for a sandbox to settle

`settles_outlasts_its_caller`. It was left by [`kills_fail_a_sound_call`](bug-kills-fail-a-sound-call.md).

**How it showed.** By reading, and then in `TestBugSettlesOutlastsItsCaller`: a call that was cancelled after 100 ms returned after a second, and later still if children were slow to start.

**Cause.** `Pool.Settles` first tests an idle child, or waits for another's test. Neither wait heeded the context.

**Fix.** Both do. A test that is cut short proves nothing, and is made again by the next who needs it. A cancelled call is never told that the sandbox has settled, so the node does not go on to run it.

**Cost.** None that we know of. The test that follows a crash still runs to its end, since the crash must be judged whoever waits for it.

**Read** by someone else, who found nothing: on each early return the idle child is killed and the test's place given up.

**Attacked** later with real children, under the race detector. Twenty callers gave up within 90 ms while the shared child was killed. In 8 runs none was told that it had settled, its end was reported each time,
and every child was waited for. That test depends on real time, and was not kept.
