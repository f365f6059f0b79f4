# A heading of two lines was refused

`csv_header_with_line_break_is_refused`. Fixed.

**Who found it.** An independent tester.

**How it showed.** The errors spoke of stray quotes and of too many cells.

**The cause.** The header was one line, and the parser's error was dropped.

**The fix.** The header runs on while a quote is open. In a name, a space stands for the line break.

**Test.** `TestAFileIsReadAsItWasMeantOrRefused`.

**Cost.** None.
