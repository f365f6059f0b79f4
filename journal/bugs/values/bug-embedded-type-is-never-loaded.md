# An embedded type's Loaded was not called

**Who found it.** An independent tester, as `embedded_type_is_never_loaded`.

**How it showed.** A bill of 2,400 was saved as 2,000, since the rate that `Loaded` fills in was 0.

**The cause.** Beneath marshalers, an embedded type's fields are merged into the outer struct. Its `Loaded` was assumed to be promoted to a declared type.

**The fix.** A struct keeps the route to each such type, and calls its `Loaded` there.

**Test.** `TestEmbeddedTypeIsLoaded`.

**Cost.** A promoted `Loaded` runs twice, as the manual allows.
