# A large JSON state with unions overran after the upgrade

`large_union_state_overruns_after_the_upgrade`.

**Who found it.** One of our testers, in two fixes that had not been released.

**How it showed.** A state of 45,000 unions took 1.4 s a turn on version 9. On version 10 every turn of the unchanged program got 500, for running over 2 s.

**The cause.** To [find shared maps](bug-json-state-ranges-over-a-shared-map.md), and to [list its kinds](bug-json-union-escapes-its-stamp.md), such a state is decoded several more times. That was done within the handler's time. Only [a binary state](bug-gob-state-overruns-from-version-8.md) was spared it.

**The fix.** For any state of over 64 KiB, the time limit starts again once it is loaded, once it is encoded, and once its kinds are listed (`renewFor` in `actor/state.go`).

**Test.** `TestBugLargeUnionStateOverrunsAfterTheUpgrade`.

**Cost.** The turn is no faster, and may take four time limits in all. The extra decodings of messages and of a collection's items still count towards the handler's time.
