# Two fields that trade a pointer pass for renamed ones

**Who found it.** A test: the [generated pairs of releases](pairs-of-releases.md), with seed 189729.

**How it showed.** A struct has unexported fields, which its JSON methods copy to a [second struct](bug-wire-struct-hides-a-retype.md). One release renames two numbers, takes the pointer off one, and gives one to the other. A release without a `Convert` from that form reads a value in which both are omitted, and takes the nil for 0.

**The cause.** Nothing is stored for either member, and reflection cannot find the second struct. Each release has one number and one pointer to a number. That is just what a rename of the Go fields leaves, which is free.

**Not fixed.** In this pair the kinds of the numbers differ, but with equal ones nothing would. To refuse in doubt would stop every program that renames an unexported pointer. Make such changes in two releases, or do not omit the new members.

**Test.** `TestBugTradedPointersPassForARename`, in `test/pairs`, is expected to fail.

**Cost.** None.
