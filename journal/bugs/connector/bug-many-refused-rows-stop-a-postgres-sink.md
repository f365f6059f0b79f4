# Thousands of refused rows stopped a PostgreSQL sink

`many_refused_rows_stop_a_postgres_sink`.

**Who found it.** An independent tester.

**How it showed.** An index refused half of a page, and the database was 2 ms away. No row was ever written.

**The cause.** The connector sought the refused rows by halving, at several round trips each, and the page outlasted its minute every time.

**The fix.** The server sifts them, in one block of PL/pgSQL.

**Test.** `TestManyRefusedRowsGetThroughADistantLink`.

**Cost.** A page with a refusal takes a subtransaction for each row of that type, and needs PL/pgSQL, which PostgreSQL has by default.
