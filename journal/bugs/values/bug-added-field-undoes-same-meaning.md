# An added field undid `SameMeaning`

**Who found it.** An independent tester, as `added_field_undoes_same_meaning`.

**How it showed.** An item from before a folded field was read as 1,000 under the release that declared `actor.SameMeaning`, and as 3,200 under the next, which only added a field.

**The cause.** [The declaration](bug-value-from-before-a-fold-is-refused.md) was consulted only if the value's writer had just the present fields. Otherwise the earliest form that lost nothing took the value, and converted it.
So a new field also turned the refusal of an undeclared one into a guess.

**The fix.** The declaration holds for each value that both forms read whole, unless its writer had the old type's very fields.

Without one, a value does not tell a fold that has gained a field from the rename of a later field, which must go on converting. The cluster's record does, so the gate refuses a release that would begin to convert such values,
unless it declares `actor.EarlierMeaning`. That also covers a release that loses the declaration, drops one of their fields, or renames one without a `Convert` from their type.

**Test.** `TestBugAddedFieldUndoesSameMeaning`, `TestBugLaterReleaseConvertsValuesFromBeforeAFold`.

**Cost.** A program whose fold an earlier Keelhaul admitted needs one of the two declarations before that type gains a field, even if the `Convert` would change no such value. The gate runs no conversion, and so cannot know that.
A rollback that only loses `SameMeaning` is refused if it would convert such values. A program that had gained the field before its upgrade is admitted, and converts them as it did then.

That last exemption [has been deleted](../../decisions/335-an-old-fold-declares-its-meaning.md).
