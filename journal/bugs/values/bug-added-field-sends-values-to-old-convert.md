# A new field sent stored values to an old `Convert`

**Who found it.** One of our testers, in the work on [stamps](../../decisions/stamps-on-stored-values.md), before that was released.

**How it showed.** One release turned an `int64` into a type with methods, with a `Convert`. The next only added a field, and could read nothing that the one before had saved: items gave 500, and timers were parked.

**The cause.** A form with the writer's very shape rules the others out. Fields for which the writer had methods were left out of that comparison. So the first form, with its `int64`, passed for the writer, while the present one differed by its new field.

**The fix.** A form that lacks methods where the writer had some is not exact. And since a stamp names no type, two types with methods may look alike in it. So an exact form does not rule out one that has another such type, and otherwise differs only by changes that are free. Both are tried, and weighed as for a value without a stamp.

**Test.** `TestBugAddedFieldSendsValuesToOldConvert`, in `actor`. The generated pairs could not see it, since it takes three releases.

**Cost.** One more decoding, where two forms are tried.
