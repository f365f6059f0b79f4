# An old map form swallowed a new field

**Who found it.** The outside tester, as finding 8. It was reproduced at 379c13b, on real processes.

**How it showed.** Mail kept a `Convert` from when its address was a map. A release added `Flat` to the address. Old hosts read that as the map, and applied it without the flat.

**The cause.** A map takes any name, so the earlier form seemed to lose nothing. The loss was in the conversion.

**The fix.** If the present type lacks a field, and an earlier one takes it only as a key, that form counts only if the key makes a difference to what the conversion gives. Otherwise the value waits.
A value with a [stamp](../../decisions/stamps-on-stored-values.md) needs none of that: the struct that wrote it is nearer to the present type than to a map, so the map is not tried.

**Test.** `TestBugOldConvertTakesNewerMessage`, `TestStampChoosesTheForm`.

**Cost.** Without a stamp, a map that really has a key which its `Convert` discards has the same JSON, and waits too, until the present type declares that field `actor.Dropped`.
