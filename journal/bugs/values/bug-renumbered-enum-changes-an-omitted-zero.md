# A renumbered enum changed the meaning of an omitted zero

**Who found it.** One of our testers, as a lead.

**How it showed.** An enum is stored by its names, in a field with `omitempty`. A release put `draft` before `booked`. What was booked had been omitted, and was read as a draft.

**The cause.** Nothing is stored for an omitted zero, and a shape does not say what it is called.

**The fix.** From cluster version 8 the stamp has the name of each such zero in the value. A reader whose zero has another name waits, until it declares a conversion.

**Test.** `TestBugRenumberedEnumChangesAnOmittedZero`.

**Cost.** The name and some nine bytes in the stamp, and a walk of the value at each save and of the shapes at each read, for types with an omitted enum. Not measured. Such an enum's marshaler is given its zero twice in each process.

**Without that part of the stamp** this is a case of [`unstamped_value_is_misread`](bug-unstamped-value-is-misread.md): in a value from before version 8, a call's result, a name with a digit, or a field that only a marshaler's second struct omits.
