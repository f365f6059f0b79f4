# Joined CSV files had their columns swapped

`joined_csv_swaps_columns`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Invoice 8 of 400 cents was applied as invoice 400 of 8.

**The cause.** A second header was known only if it was the same as the first.

**The fix.** A row with the key's name and one more of the header's is a header, and the table is laid out again. If that fails the import stops. A byte order mark before a quoted name no longer hides one.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** A row of data that has two such names for values stops the import.
