# A fix of the import made up texts

`csv_missing_column_is_no_longer_zero`. Fixed.

**Who found it.** An independent tester.

**How it showed.** For a message with a `Convert`, an enum without a column was sent as an empty text, and applied as another value.

**The cause.** The fix of `empty_cell_is_read_as_an_old_form` took the empty text for the zero of every string. It was never released.

**The fix.** Only null, 0 and false are written. Any other field is left out, and needs a column if nothing else tells the forms apart.

**Test.** `TestNoTextIsMadeUpForAFieldWithoutAColumn`.

**Cost.** None.
