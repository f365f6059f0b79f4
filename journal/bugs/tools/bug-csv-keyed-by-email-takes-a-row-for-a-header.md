# A sound CSV file had a row taken for a header

`csv_keyed_by_email_takes_a_row_for_a_header`.

**Who found it.** An independent tester.

**How it showed.** With the columns `email,phone,prefers,fallback` and the key `email`, the row `b,2,email,phone` stopped the import, and no flag helped.

**The cause.** It has the key's name and another. The same bytes come of joining a file with the columns `b`, `2`, `email` and `phone`, whose rows would then fill the wrong fields. So no rule is right for both.

**The fix.** The user says which. The import still stops there, since that loses nothing, and its error names `--one-header`, with which every later row is data.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** Such a file needs the flag, and did not at 79a1140c.
