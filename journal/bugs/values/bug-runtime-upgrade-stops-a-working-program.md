# An upgrade of the runtime stopped a program that had not changed

**Who found it.** One of our testers.

**How it showed.** A program that ran on 379c13b got 500 for its turns on this release. It kept a time with an offset in a type that writes UTC, or a `big.NewFloat(x)`, or a decimal with `Cmp` and no `Equal`. For the last, not even the zero value could be saved.

**The cause.** The stricter checks of [offsets](bug-time-loses-its-offset.md) and of [`Cmp`](bug-cmp-passes-for-equality.md). Two of their refusals were needless, and nothing that an operator reads before an upgrade named the others.

**The fix.** A nil `*big.Int` or `*big.Rat` may come back as 0, if its struct's `Cmp` finds the two equal and tells a 1 from them.
A `big.Float` of under 64 bits is saved, and the [stamp's originals](bug-raw-message-changes.md) give it its precision back.
The page on upgrading then listed what is rightly refused, and how to find out while the way back is open.

**Test.** `TestBugZeroOfADecimalIsRefused` and `TestBugNewFloatIsRefused`.

**Cost.** Some 20 to 40 bytes of stamp for each such float. Without a stamp it comes back with 64 bits, as it did before.

**What is left.** The time is still refused, since its offset would be lost, and with it the date. The stamp could keep the offset. But a program that counts on reading UTC would then get another date than it used to, with no error.
So each of the three ways, to drop the offset, to keep it and to refuse it, breaks some program, and only the last gives no wrong answer. This stays open under its name, and `TestBugRuntimeUpgradeRefusesAnOffset` is expected to fail.
