# Quotes in a file that quotes nothing swallowed rows

`tsv_quotes_swallow_rows`. Fixed.

**Who found it.** An independent tester.

**How it showed.** One text began with a quote, and a later one ended in `12"`. The rows between became part of a text, and the import exited 0.

**The cause.** Such a file is valid CSV too, and was read as that.

**The fix.** A row is refused if its lines could each be a whole row.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** A true text of that shape must come as JSON Lines.
