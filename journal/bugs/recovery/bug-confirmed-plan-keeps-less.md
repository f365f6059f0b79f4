# A recovery could keep less than the plan that was confirmed

`confirmed_plan_keeps_less` and `plan_hides_a_later_epoch`

**Who found them.** One of our testers, by reading. They were shown in tests, and not on real nodes.

**How they showed.** A plan's code still held when the keeper's log had become shorter. And where a bad block restarted from a replica that had missed an earlier recovery, the plan did not say that the damaged replica had more.

**The causes.** The code left out how far each log reaches. Forgone entries were counted only between logs of one shard and epoch.

**The fixes.** The code covers the last entry, and the entries that are forgone. A damaged replica of a later epoch, or of a shard that was split off, counts with its whole log, since the two need have no entry in common.

**Test.** `TestBugConfirmedPlanKeepsLess` and `TestBugPlanHidesALaterEpoch`.

**Cost.** A plan that is asked for while a survivor's log still grows must be asked for again. Across epochs the number of forgone entries is an upper bound.
