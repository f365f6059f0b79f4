# `End` deleted items that it had not judged

**Who found it.** One of our testers: it is what [an earlier fix](bug-end-deletes-unreadable-items.md) had left.

**How it showed.** An old host ended an actor with 1,200 items. The last had a later release's field and no stamp, or a later release's name for an enum. It was deleted unread.

**The cause.** `End` had to fit in the handler's time. So it read the first 1,000 items, and the rest only if their shape gave a reason for doubt. No shape shows a change in a marshaler, and an item from before cluster version 7 has none.

**The fix.** The burden of proof is turned round, and the sample is gone. `End` reads every item, unless its shape proves that it can be read: neither type has methods, and each field has a place.
If the collection's census accounts for all items in that way, it reads none. The reading is the runtime's work, and not the handler's, so the time limit starts again with each page of 256 items, in a sandbox too.
An unmarshaler that hangs on an item still overruns. The reading ends if the shard changes its host.

An overfull turn, which saves items without their shapes, now drops the census too. Otherwise that would count them for ever.

**Tests.** `TestBugEndDeletesUnjudgedItems`, `TestEndMayJudgeItemsForLongerThanATurn` and `TestARehearsalCanRenewItsTime`.

**Cost.** `End` on a large collection with marshalers, or from before version 7, keeps its actor busy for as long as it takes to read all of it. A client may time out meanwhile, and gets its answer with a retry.
