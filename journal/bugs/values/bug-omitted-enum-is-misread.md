# An omitted enum is misread

[A check of `UnchangedMarshalers`](../../decisions/287-three-fixes-of-wrong-answers-checked.md) found it. A program needed to say nothing of its enums, since their text is their meaning.
But a zero under `omitempty` has no text, and only from cluster version 8 does a stamp have its name. So if another name had since moved to 0, an older value was read as that one: *booked* as *draft*.

No reader can tell whether the name has moved, but it can see the danger: the value has such a zero, and its stamp names none.

| Option | Verdict |
| --- | --- |
| Ask at the upgrade, as for other marshalers | It would stop every program with such an enum, though no cluster that began at version 8 or later has such values. |
| **Ask when such a value is met** | Chosen. It waits, and the sweep lists it, until the program declares the enum unchanged or converts from it. |

The price is that an unchanged program with values so old must add a line, and may learn that only after the upgrade. The check is `internal/migrate/frozen/unnamed_zeros.go`.
Its first form refused a sound pair at version 10, so it now asks only where the writer could have omitted that enum.

## Names that no stamp has

The check first knew an enum as the stamps do, and those have no name with a digit in it. So an omitted `20ft` was read as `10ft`, at versions 6 to 10.
It also passed any value whose stamp named some zero, even another field's: `20ft` was then read as `none`.

It now asks about each omitted number or string with marshalers whose zero the stamp does not name. That takes in cents that are written as `0.00`, and an enum that refuses to write its zero.
To spare those by the look of today's zero would be a guess, since an enum that began at `1` may have gained a `0`, or an *unset*.
Pair 278 showed a false refusal: a struct that was written only for its empty list is read as a zero. So the check also looks at whether the JSON lacks the field.
