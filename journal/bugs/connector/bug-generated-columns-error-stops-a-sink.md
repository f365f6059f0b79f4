# One state that a column or a check refused stopped a PostgreSQL sink

`generated_columns_error_stops_a_sink`.

**Who found it.** An independent tester.

**How it showed.** A generated `ltree` column, or a check with `RAISE`, refused one actor's state. No other row was written, and an erased actor kept its row.

**The cause.** Only the classes 22, 23 and 54 were taken for a row's fault. Types and functions may raise any code.

**The fix.** One pattern lists the codes that are no row's fault, for Go and for both programs in SQL. At any other the rows are sifted. A wrong guess loses nothing, since a refused row waits and is reported.

**Test.** `TestRowThatIsRefusedWithAnyCodeStopsNoOther`.

**Cost.** A trigger that fails for every row now fills `_refused`, where it used to stop the sink.
