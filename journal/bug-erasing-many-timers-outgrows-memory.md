# Erasing many timers outgrows memory

`erasing_many_timers_outgrows_memory`. Open; no fix has been tried. [Its script](../test/bugs/real/erasing_many_timers_outgrows_memory/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: crash

Needs: plain use: the erasure of one actor whose timers' names come to about `--memory`

Promise: "That keeps its resident memory within the flag" (docs/nodes.md). docs/erasure.md provides for any number of timers: "a client's erasure drops so many, and answers 503 until a retry finds few enough."

Trigger: one `DELETE` of an actor that has a million timers, with names of 250 bytes, on a node of 256 MiB.

Seen: the node peaks at about 380 MiB, after 150 while the timers were set. 2 of 2 runs. The control erases a smaller actor: 0 of 1.

Cause: by reading. internal/journal/erase.go `dropPending` has `namesOf` load the names of all the actor's timers, though it drops only 8 MiB of them. No budget counts that.

Each request does it twice, for the turn and for `DropSomePending`, so the whole erasure is also quadratic.

Fix to try: stop reading names once the budget is spent.
