# A new default replaced a stored zero

**Who found it.** One of our testers.

**How it showed.** A customer's `AutoPay` was false, and omitted. The next release gave the struct an unmarshaler with the default true, for clients that leave it out. It debited the customer, and saved true.

**The cause.** The stamp showed that the writer had the field, and the reader saw that it wrote a member which was not stored. But the rule about omitted zeros applied only if the field had changed its kind.

**The fix.** Such a member waits if it holds anything but zero (`isNewDefault`). A field that the writer lacked still gets its default.
If the writer's struct had methods too, the field may be one that the same program works out from the clock. So the reader is then also given the zero, and waits only if it reads that differently.

**Test.** `TestBugNewDefaultReplacesAStoredZero`.

**Cost.** Three small reads for each such member. A release that adds a default to an omitted field must declare a conversion.

**What was left.** A default that also replaces a given zero [was mended later](bug-default-added-to-an-unmarshaler-replaces-a-zero.md). A value without a stamp [has no protection](bug-unstamped-value-is-misread.md).
