# An id that was saved again as 7.0 counted twice

`whole_number_with_point_counts_twice`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A file that pandas had saved again charged each invoice a second time.

**The cause.** Keys and ids were taken as they stood.

**The fix.** One that looks like a whole number saved as a float is refused, unless `--as COLUMN=text` says to take it so. Reading it as 7 would be wrong too, since an earlier run may have used `7.0`. A time in an id that is saved in another form is still another id, as the page says of any changed id.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** A file whose ids have amounts such as `900.00` needs the flag.
