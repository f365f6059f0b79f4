# An index's sort() was saved

`python_index_changes_the_state`

**Who found it.** An independent tester.

**How it showed.** An index that sorted or popped a list changed the saved state, and one that read a `cached_property` left the handler a stale total.

**The cause.** Indexes were given the very object that the handler, or the next step, then got. TypeScript had been mended alone.

**The fix.** Each index reads its own copy from the state's JSON.

**Test.** The shared case "an index changes neither the state nor another index".

**Cost.** One more parse of the state for each index, after a turn and before one that is not chained.
