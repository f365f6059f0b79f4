# Two fields that trade a pointer pass for renamed ones

**Who found it.** A test: the [generated pairs of releases](../../decisions/pairs-of-releases.md), with seed 189729.

**How it showed.** A struct has unexported fields, which its JSON methods copy to a [second struct](bug-wire-struct-hides-a-retype.md). One release renames two numbers, takes the pointer off one, and gives one to the other. A release without a `Convert` from that form reads a value in which both are omitted, and takes the nil for 0.

**The cause.** Nothing is stored for either member, and reflection cannot find the second struct. Each release has one number and one pointer to a number. That is just what a rename of the Go fields leaves, which is free.

**The fix.** Fields count as only renamed if they also keep their order (`keepOrder`). Otherwise a nil may have become any of the new fields, and the reader waits unless each can hold one.

**Test.** `TestBugTradedPointersPassForARename`, in `test/pairs`.

**Cost.** A release that both renames and reorders unexported fields waits for values in which one of them is nil, until it declares a conversion.

**What no shape can show.** If the two fields also change places, the types are those of a plain rename, field for field, and each nil stays a nil. That is two fields swapped, a new meaning, and [is open](bug-marshaler-changes-a-meaning-unseen.md).
