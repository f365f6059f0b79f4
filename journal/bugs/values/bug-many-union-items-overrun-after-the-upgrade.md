# A turn that puts many unions overruns after the upgrade

`many_union_items_overrun_after_the_upgrade`. It is open, as part of `runtime_upgrade_stops_a_working_program`.

**Who found it.** One of our testers.

**How it shows.** One turn puts 20,000 items that are JSON unions, which at version 9 takes over half of its 2 s. At version 10 it got 500 in 13 tries of 13 on a busy machine, and 1 of 4 on a quieter one. Nothing is lost.

**The cause.** Each `Put` reads its item once more to [list its kinds](bug-json-union-escapes-its-stamp.md), within the handler's time. That list stays, since values were lost without it.

**The attempt.** We started the turn's time again at each `Put`, as is done [around a large state](bug-large-union-state-overruns-after-the-upgrade.md). Then 3 readings shared a time limit, and not 300.
But a handler that loops over a `Put` would never run out of time, so it was not kept.

**Test.** `TestBugManyUnionItemsOverrunAfterTheUpgrade`, which is expected to fail.
