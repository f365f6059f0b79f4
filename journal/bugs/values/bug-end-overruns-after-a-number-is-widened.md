# `End` overran after a number had been widened

**Who found it.** One of our testers, in the work on [stamps](../../decisions/stamps-on-stored-values.md), before that was released.

**How it showed.** A field of a collection's values went from `int32` to `int`. `End` then ran out of time on an actor with a million items, each time.

**The cause.** `End` reads every item [whose shape gives a reason for doubt](bug-end-refuses-readable-items.md). Any other kind of number counted as one, but for a signed integer that became an `int64`.

**The fix.** It compares the two ranges, so no widening is a doubt.

**Test.** `TestBugEndOverrunsAfterANumberIsWidened`, in `internal/schema`, holds that against what each kind really reads of each other.

**Cost.** None. After a change that may lose something, such as `int64` to `int32`, `End` must still read every item, as [Limits](../../../docs/guarantees.md#size-limits) says.
