# A line of refused rows kept an unrelated swap refused

`line_of_refused_rows_blocks_an_unrelated_swap`. Fixed for short lines.

**Who found it.** An independent tester.

**How it showed.** Six rows each wanted the old value of the one before, behind a true clash. Two others that swapped values stayed refused.

**The cause.** Each pass of `sift.sql` sheds one row of such a line, and there were five.

**The fix.** Passes go on until none is needed, or for 1 s. A line that takes longer is part of [the open bug of swaps](../connector/bug-swapped-unique-values-stay-refused.md).

**Test.** `TestLineOfRefusedRowsHoldsUpNoSwap`.

**Cost.** While a long line waits, each retry takes about 1 s more.
