# Import changed the text of a cell

`csv_import_rewrites_text`.

**Who found it.** An independent tester.

**How it showed.** A CR LF within quotes was applied as LF, so the same event by HTTP got `id_reused`. Half a character of UTF-16 was applied as U+FFFD.

**The cause.** `encoding/csv` drops the CR of every CR LF, and the decoder of UTF-16 replaces what it cannot read.

**The fix.** The import notes how each line ends, and puts the CRs back into the cells. Half a character makes a bad line.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused` and `TestHalfACharacterOfUTF16MakesABadLine`.

**Cost.** Such a row that an earlier release has imported gets `id_reused` on a second run. It does not count twice.
