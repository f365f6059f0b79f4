# One column was read with both decimal marks

`decimal_comma_column_loses_its_thousands`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `"12,5"` and `1.234` became 12.5 and 1.234.

**The cause.** A file with commas between its cells was taken to have decimal points.

**The fix.** `1.234` is taken without a flag only once an earlier number has shown a decimal point, and a second mark is refused.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** A file whose first numbers have just three decimals needs `--decimal point`.
