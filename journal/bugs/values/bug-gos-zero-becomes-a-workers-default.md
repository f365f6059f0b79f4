# Go mailed 0, and a worker saved its own default

`gos_zero_becomes_a_workers_default`

**Who found it.** An independent tester.

**How it showed.** `Days int` with `omitempty` was 0 in Go, and 30 in Python.

**The cause.** The node filled in the default for whatever Go had left out.

**The fix.** A node does not start with such a stub, and names the field. What Go has stored, such as a request to a worker's service or the state of a type that has moved, is read as its zero. Only a nil pointer means the default.

**What failed on the way.** To give mail its zero too would have changed, without a word, programs that rely on the default, and parked their mail wherever a validator rejects the zero.

**Test.** `TestAZeroThatGoLeavesOutIsNoDefault`.

**Cost.** Such a stub must drop the tag, or have a pointer.
