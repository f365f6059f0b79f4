# An old host overwrote an item that it could not read

**Who found it.** The outside tester, as finding 2. It was reproduced at 379c13b, on real processes.

**How it showed.** A release added `PaidCents` to an invoice. An old host corrected the amount with a `Put` and no `Get`, and the payment was gone.

**The cause.** Only `Get` and `Scan` decoded an item, so only they met the unknown field.

**The fix.** `Put` and `Delete` judge the item that they replace, and fail or wait as `Get` would. An item in an earlier form passes even if its `Convert` objects, so that it can still be replaced.

**Test.** `TestBugOldNodeOverwritesNewerItem`.

**Cost.** A decode for each item that is replaced. An item that no longer fits its type can be deleted only once its `Convert` or `actor.Dropped` is declared.
