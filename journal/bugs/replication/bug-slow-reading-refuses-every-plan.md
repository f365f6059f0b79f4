# An operator who waited never got a plan

`slow_reading_refuses_every_plan`.

**Who found it.** One of our testers.

**How it showed.** A damaged disk took 25 s to read. `keelhaul recover` said to try again, and said so again a minute later.

**The cause.** [A fix](bug-plan-hides-an-unreadable-disk.md) read a damaged disk anew for each plan, even if the last reading had served none.

**The fix.** A reading is kept until some caller has had it.

**Test.** `TestBugSlowReadingRefusesEveryPlan`.

**Cost.** None. A later plan still begins a new reading, and may need a second try, so the tester's script, which asks for two, still shows one refusal. The error now names `--timeout`.
