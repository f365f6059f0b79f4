# After a rollback of the connector, a refused row brought an erased actor back

`refused_row_revives_an_erased_actor`.

**Who found it.** An independent tester, before it was released.

**How it showed.** Two states waited in `_refused`. The connector of 79a1140c went on without them, and said that it was ready. One of the actors was erased, and the next upgrade put its state into the table.

**The cause.** The cursor had passed the refused states, and nothing in it said so.

**The fix.** While a part has refused rows its saved cursor begins with `refused:`, at which 79a1140c stops. Refused rows count only beside such a cursor, so those that outlast that release's `refill` are deleted. We did not keep an earlier cursor for it to go on from: reading turns again could also bring back erased rows.

**Test.** `TestLastReleaseDoesNotGoOnPastARefusedRow`, which runs that release's program.

**Cost.** To go back to 79a1140c, let `_refused` empty first, or refill.
