# A repeat of a message in doubt was told "not applied"

`repeat_behind_the_head_says_not_applied`. Two messages to one actor ended with `ErrUnknown`, and the caller sent both again, as that error
advises. The second repeat ended with a plain error, and the Go client then applied that very id.

**Cause.** A repeat shared the doubt of the head of its line only. Its kin: a repeat with `AnyOrder`, and one that was never taken
(`ErrBacklog`, an ended context, a closed client). In Python and TypeScript, a repeat whose time ran out while it waited for its
line, or whose body was spelt otherwise.

**Fix.** Each client counts its unsettled calls by actor and id. A call that comes while there is one fails only with "unknown", unless the journal
answers for the id. It need not keep a place in the line, since the earlier call does.

**Tests.** `TestBugRepeatBehindTheHeadSaysNotApplied`, `TestRepeatThatIsNeverTakenSharesTheDoubt`, and "a repeat that never leaves shares the doubt"
in the Python and TypeScript suites.

**Cost.** A map entry for each unsettled message; its time was not measured. Of two concurrent calls with one id that are both rejected, the second says
"unknown" needlessly. A client remembers no doubt about a message that it has stopped sending (`Forget`, `AnyOrder`); an error then speaks of its own call only.

**Attacked.** The test fails with the fix undone, and repeats in the [run behind a faulty proxy](bug-proxy-timeout-is-not-applied.md) got true answers. `ErrUnknown` said that any repeat settles the question, which is untrue after `Forget` or with `AnyOrder`; it now says which answers do.

**Attacked again, and broken.** A call looked for an earlier one only before it waited for room. If two with one id both waited, and one was taken, the other could end with a plain error while the first was in doubt.
It now looks again after the wait (`TestBugRepeatThatWaitedForRoomSaysNotApplied`), at the cost of one more look-up in a map.

**Attacked a third time,** by reading, with nothing found: the second look is under the same lock as the queueing, and can only add `ErrUnknown`. The test passed over 70 runs, and five under the race detector.
