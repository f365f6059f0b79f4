# After a forced recovery, the mail of a timer with a made-up name was applied twice

`recovery_repeats_mail_of_named_timer`

**Who found it.** One of our testers.

**How it showed.** Each bill set a timer, named after the time, whose turn mailed a ledger. The account's shard was recovered, and the bills were sent again. The ledger had 20 entries for 10 invoices, and nothing was parked.
Mail by way of an actor with a made-up key did the same.

**The cause.** A receiver [knew a repeat by its cause](bug-recovery-repeats-mail.md), which has the timer's name in it.

**The fix.** Mail also has a [scope](../calls/bug-timer-name-pays-twice.md), and says how many pieces went to that scope before it, and how many of those had its body. The receiver keeps the same counts (`internal/journal/scope_received.go`).

- If as many pieces with that body have come, and the sender was recovered, the piece is dropped. So the order does not matter, and one more equal piece is applied.
- If the count has gone back and the body is new, or the message has `ForgetID`, it is parked.
- The cause is still looked at, for mail from before version 7 and for bodies that change. Where the two could each drop a piece for one original, the second is parked.
- A sender whose count has not gone back has lost none of that mail. Its siblings are then [no longer doubted for their shape](bug-restore-parks-sound-mail.md).

This holds in every cluster from version 7 on, whenever it was founded.

**Test.** `TestBugRecoveryRepeatsMailOfNamedTimer`, `TestMailThatComesByAnotherPathIsKnownByItsScope`.
`TestGeneratedWorkflowsAreAppliedOnceThroughARecovery` draws 25 workflows.

**Cost.** Each piece of mail leaves one more row at its receiver, for the actor's life, of about 50 bytes and the address. It leaves one at its sender too, unless that is a client's turn with no timer or sequel, as Parcelwise's fees are.
Each takes up to three more look-ups at the receiver. The time is not measured. After a recovery, new mail that overtakes a repeat of its scope waits for an operator.

These rows do not count against a turn's 8 MiB, and go in the room beside it. The fullest turn fits with 2 MiB of bodies (`TestFullestTurnHasRoomForItsScopes`). With a third MiB, an answer of that size, it may fail as too large.

**What is left.** Mail behind [receivers whose scopes change](../calls/bug-generated-key-pays-twice.md#what-is-left) is known [by its trail](bug-recovery-repeats-mail-behind-made-up-keys.md), and parked.
A piece is applied twice whose path and body have both changed, if another has overtaken it. That other one is parked.
