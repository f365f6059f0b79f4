# A marshaler hides a move between two omitted fields

`marshaler_hides_an_omitted_move`. Open, as a case of [`old_client_reads_zero`](bug-old-client-reads-zero.md).

**Who found it.** An independent tester, on real processes.

**How it showed.** After a `Migrate` from one `omitempty` field to another, an older client's `Read` gave 0 for 1,000 cents, if the state had a `MarshalJSON`.

**The cause.** `CheckOmitted` leaves every type with a marshaler out of both outlines. No fix was tried.

**Test.** `test/bugs/real/marshaler_hides_an_omitted_move/run.py`, which is expected to fail.
