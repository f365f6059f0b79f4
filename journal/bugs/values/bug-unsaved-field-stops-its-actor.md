# A change to a field that is never stored stopped its actor

**Who found it.** One of our testers.

**How it showed.** A type with an `UnmarshalJSON` changed a cache, tagged `json:"-"`, from `*int` to `int`, and every actor gave 503. So did `*int` to an optional of the program's own, and `netip.Addr` to `string`, where those were omitted.

**The cause.** Any JSON method made hidden fields part of the [shape](../../decisions/stamps-on-stored-values.md), and an absent pointer passed for an omitted nil. And any omitted struct with methods passed for an optional in a writer, and for none in a reader.

**The fix.** A field tagged `json:"-"` is in the shape only where a marshaler could show it. An omitted struct with methods has its zero written and read back, once, which tells an optional from a plain value. The shape records that.

**Test.** `TestBugUnsavedFieldStopsItsActor` and `TestOptionalIsToldFromPlainZero`.

**Cost.** None.

**What is left.** Beside a marshaler, such a pointer may be stored whenever it is not nil, and nothing can show that it never is. To change it to a value there, give the Go field a new name too.
