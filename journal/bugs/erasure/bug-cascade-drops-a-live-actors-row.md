# An unrelated refusal set off a cascade

`cascade_drops_a_live_actors_row`.

**Who found it.** An independent tester.

**How it showed.** A parent was erased and made again within a page that also had a refused state. Its live child lost its row.

**The cause.** A page with any refusal first deleted the rows of all erased actors.

**The fix.** Such a row is deleted only once its own next state has been refused.

**What is left.** [A parent whose row does go](../connector/bug-ended-parent-takes-a-live-childs-row.md) takes its children's.

**Test.** `TestRefusalOfAnotherStateSetsOffNoCascade`. `TestErasedRowsOfAPageGoInOneStatement` has a second refused actor, so that it still deletes several rows.

**Cost.** A state that needs a unique value of such a row waits for the next retry.
