# After a forced recovery, mail by way of one of a pool of actors was applied twice

`recovery_repeats_mail_of_a_pool`.

**Who found it.** One of our testers.

**How it showed.** An invoice handed one instalment a turn to a clerk, picked at random from two, who booked it in a ledger. A recovery lost the invoice's turns, and the client sent again. The ledger booked 5 of 80 instalments twice.

**The cause.** A receiver compared [a piece's trail](bug-recovery-repeats-mail-behind-made-up-keys.md) with those it had seen only if the piece was the first of its scope. A clerk who had booked one instalment, and was now given the other clerk's too, sent that as the second.

**The fix.** Every piece's trail is compared (`internal/journal/scope_trail.go`). When an operator calls one news, a row records that for its scope and trail. So the work of that turn is let through, and that of other turns is still parked.
Trails overlap only if a turn was lost, so nothing is parked in a cluster that has had no forced recovery.

**Test.** `TestBugRecoveryRepeatsMailOfAPool`.

**Cost.** The look-ups for a trail were already made for each piece, to note it. No message or field changes, and there is one more row for each such retry.
After a recovery, more sound mail is parked: once a receiver has seen the work of both a lost turn and the turn in its place, it doubts all further work of either, even from the actor that began it.
Nothing in a piece says whether its sender goes on with its own work or has been given another's.
