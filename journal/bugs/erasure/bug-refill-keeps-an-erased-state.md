# A refill keeps an erased actor's state

`refill_keeps_an_erased_state`.

**Who found it.** An independent tester.

**How it showed.** An actor was erased while its sink was stopped, and a constraint refused its next state. Another table referred to the sink's. After a refill the erased state stayed, with the position 0, and `_erased` did not list it.

**The cause.** `dropSomeStale` spares each row whose actor waits in `_refused`, and a copy does not show erasures. It came with the fix that lets such a table be refilled at all. By reading, a refill also forgets what `_erased` had listed.

**The fix.** To delete every such row would also delete, through a cascade, the user's rows of live actors that were never erased. So there are three steps:

- A refill keeps what `_erased` lists.
- It keeps the rows' positions in `_former`. For a stale row whose state is refused, the sink asks the actor's history for an erasure after that position, or after a restore or recovery that has followed the sink's last page. If there is one, the row goes as any erased row does.
- Such a row also goes if nothing refers to it, as it would have with a `TRUNCATE`.

**What remains.** The cluster keeps no record of an erasure beyond the retention, and no date of a restore before cluster version 12. If that hides an erasure, the row stays while something refers to it and its next state is refused. It has the position 0, and `/readyz` names its table.

**Test.** `TestRefillKeepsNoErasedStateThoughTheNextIsRefused`, `TestRefillSeesAnErasureAtAPositionThatARestoreHasFreed` and `TestRefillKeepsNoRowOfARefusedStateThatNothingRefersTo`.

**Cost.** A refill of tables that others refer to writes a second row for each key, until the stale rows are gone.

**Since.** The sink asks for the position of the last erasure, which outlasts the retention. See [337](../../decisions/337-abort-and-write-again.md).
