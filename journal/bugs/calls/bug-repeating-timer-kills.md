# One repeating timer killed nodes for ever

`repeating_timer_kills`

**How it showed.** A timer's handler left a goroutine that panicked after the turn was saved. Nodes died every few seconds, for good.

**Cause.** Quarantine convicted only a single call that crashed a sandbox of its own. Each firing was a new call that returned, so the
handler's probation ended after 10 s, although the sandbox crashed under it each second.

**Fix.** This is the design for all the bugs of quarantine. It has three rules.

1. *Code leaves the sandbox only after clean runs.* Any crash of the shared child counts, whether or not a call is in it. If the child ran
   one piece of code, that is proof: an hour in the sandbox, and peers are told. If it ran several, the probation of each begins again.
   Proof of any age puts code on probation at its next call, so a daily timer is caught too.
2. *What goes on killing stays out for longer.* A death now records whether Go reported a crash, which no kill from outside does. From the
   second such death, the code that was running is isolated for 10 s, then 80 s, and so on up to a month. This is for crashes that no sandbox shows.
3. *The sandbox's word is final only for a crash.* See [suspect_call_never_acquitted](bug-suspect-call-never-acquitted.md).

**Tests.** `TestBugRepeatingTimerKills`, `TestACrashThatNoSandboxShowsComesEverMoreSeldom`.

**Cost.** A sound handler that was busy at both deaths shares the sandbox for as long as the culprit crashes it at least every 10 s, and its
calls are repeated after each crash. Rule 2 isolates such handlers too, and outlasts the release of a fix. Not measured. `Death` has a new
field, which is absent from older histories.

**What is left.** A handler that has been clean for an hour is trusted again, so a rare crash still costs deaths, ever more seldom if Go reports it.
`os.Exit` on a goroutine that has outlived its handler leaves no trace at all. Both break P72. The second is shown by a test of [an open bug](../handlers/bug-untold-death-repeats.md), whose file tells of the first too.

**Not built.** A child for each piece of code would blame exactly, but two kills would then start dozens of processes on a node.

**Attacked.** Code that also fails [got past rules 1 and 2](bug-failing-code-kills-for-ever.md) by rule 3, which is fixed. By reading: a child ignores the signals that stop a node.
SIGKILL of the child alone [counted as proof](../handlers/bug-killed-sandbox-is-proof.md), which is fixed.
