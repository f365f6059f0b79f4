# Doctor misses a hot actor

`doctor_misses_a_hot_actor`. Open; no fix has been tried. [Its script](../test/bugs/real/doctor_misses_a_hot_actor/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: promise. Three quarters of all sends get 429 `overloaded`, and `doctor` says "Nothing is wrong" and exits 0.

Needs: plain use: one actor is sent more than it can take, by too few callers to use up its node's memory.

Promise: "429 `overloaded`: A node, or one actor, has more than it can take. `doctor` says which node, of what it is short, and the busiest tokens" (docs/runbook.md). It looks for "overload" (docs/monitoring.md).

Trigger: 150 callers send to one actor whose turns take 50 ms, with a time-out of 1 s, and wait 1 to 2 s after a 429.

Seen, in 2 of 2 runs: exit 0 at all three looks, while some 100 of 130 sends got 429. Control (five callers; 1 run): no 429.

With 6,000 messages waiting, which does use up the memory, the doctor names the node.

Cause (by reading): the refusal is `errTooLate` (internal/host/job.go), which notes no shortage: `causeOf` in internal/admission/overload.go has only two errors.

The report has the rates `Load.Shed` and `Load.Unserved`, and `Load.Hot` names the actor, but no finding in internal/ops/vitals/diagnose.go looks at them.

Fix to try: add a finding when a notable share of sends is shed or unserved and nothing else explains it, with the hottest actor.
