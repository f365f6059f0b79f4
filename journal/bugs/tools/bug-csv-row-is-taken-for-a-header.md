# A fix of the import took rows for headers

`csv_row_is_taken_for_a_header`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A row with the values `email` and `phone` ended the import, and the key `User` under the one heading `user` was dropped.

**The cause.** The fix of `joined_csv_swaps_columns` went by any two names, or by one in any case. It was never released.

**The fix.** A header has the key's name too. One of a single column is spelt as the first.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused` and `TestAKeyLikeItsOnlyHeadingIsImported`.

**Cost.** None.
