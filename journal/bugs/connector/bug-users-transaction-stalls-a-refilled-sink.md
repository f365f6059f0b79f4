# A user's open transaction stalls a refilled sink

`users_transaction_stalls_a_refilled_sink`.

**Who found it.** An independent tester.

**How it showed.** After a refill, an open transaction added a row that referred to a stale one. Other actors' rows then waited 60 s.

**The cause.** The sink locks stale rows before it looks at what refers to them, and that lock waited for the foreign key's.

**The fix.** It passes over the rows that another transaction holds, and tries them in its next pass.

**Test.** `TestUsersOpenTransactionHoldsUpOnlyTheStaleRowThatItRefersTo`.

**Cost.** A round trip for each batch of stale rows.
