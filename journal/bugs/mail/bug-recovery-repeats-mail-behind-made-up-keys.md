# After a forced recovery, mail by way of an actor with a made-up key was applied twice

`recovery_repeats_mail_behind_made_up_keys`.

**Who found it.** A test.

**How it showed.** A turn started an actor under a random key, which mailed a ledger. A recovery lost the turn, and the client sent again. Another actor was started, the ledger had 20 entries for 10, and nothing was parked.

**The cause.** A receiver knew a repeat by its [cause and its scope](bug-recovery-repeats-mail-of-named-timer.md). Both have the keys of the actors on the way in them, [as they must](../calls/bug-sole-receivers-share-a-scope.md).

**The fix.** Mail also carries a *trail*: for up to four of the turns that led to it, the turn's scope and kind of mail without the receiver's key, its number among such turns, and its shard's epoch (`internal/journal/scope_trail.go`).
A receiver remembers the numbers that it has seen in each epoch. If a later epoch uses a number again, a turn was really lost. The mail of a new sender with that trail is then parked, until an operator calls a piece of it news. So is [that of a known sender](bug-recovery-repeats-mail-of-a-pool.md).
It is not dropped, since the second actor may have been chosen for other work. Numbers never go back without a lost turn, so nothing is parked after a restore, or a recovery that lost nothing. No key of a call changes.

**Not taken.** *One count of the recoveries on the path.* Sound mail from two actors would differ in that for ever after the shard of one had been recovered.

**Test.** `TestBugRecoveryRepeatsMailBehindMadeUpKeys`, `TestBugRecoveryRepeatsMailOfAGeneratedActor`, `TestMailBehindManyMadeUpKeysIsParkedAfterARecovery`, and `TestMailIsDoubtedOnlyIfItsTrailOverlapsThatOfAnotherEpoch` with the others in its file.

**Cost.** Cluster version 7. Mail and timers take 11 to 19 bytes for each hop. A piece takes a look-up at its receiver for each hop but the last, and may leave a row for each, for the actor's life. Mail straight from a client's turn, as Parcelwise's fees are, took none [until version 8](bug-recovery-repeats-mail-that-was-direct.md).
A scope that goes on keeps one more row for each kind of mail that it sends. The time is not measured. After a recovery, a sound first piece is parked if it comes of a turn that was taken again, and another actor's mail came of the lost one.

## Another kind of mail

The turn that was taken again could mail another type of actor, or a message of another name. Its hop then had another id, and the repeat was applied.
From cluster version 8 a hop has a second id and number, which count all of its scope's turns that send mail. The first stays, for the turns that version 7 took, and since either number can shift while the other does not.
`TestBugRecoveryRepeatsMailOffItsTrailByAnotherKindOfMail` and `TestLaterTurnWithAnotherKindOfMailIsNews` show it.

It costs 9 to 14 bytes for each hop, a second look-up and row for each at the receiver, and a row for each scope that goes on and sends mail. A turn leaves 128 bytes more room for each message and timer, if it has no more than 4,096. The time is not measured.

## What is left

The receiver sees nothing amiss in two cases, which are open as `recovery_repeats_mail_off_its_trail`.

**The lost turn is no longer on the trail, and the work takes another course.** A trail keeps the first hop and the last three. From cluster version 9 [an outline](bug-recovery-repeats-mail-of-a-dropped-hop.md) stands for the rest,
but only while the mail has the same types, names and order as before. A turn with over 4,096 messages and timers drops that and the second ids, and one with over 16,384 keeps only the first hop and the last.
To know the lost turn whatever follows it, the first play's mail must name it before anybody knows which that will be. So it must name them all, and mail can go to and fro for ever.

We built trails that drop no hop. A repeat that went by another type of actor was then parked, where it is applied now. But between two actors that answer each other, the scope of the 1,000th piece took 20,027 bytes in place of 107,
and that run 7.6 s in place of 0.6, since a receiver looks up every hop. It grows by 20 bytes a piece, so a sound conversation would slow down until its turns were too large to save, in a cluster that was never recovered. It was not kept.

**The recovered actor takes more turns with mail before this one,** so that both its numbers are new. `TestBugRecoveryRepeatsMailOffItsTrail` shows it. No receiver can tell that from sound mail.
Let turn 0 have been lost, whose mail reached the ledger by way of a made-up actor. After the recovery turn 0 mails elsewhere, and turn n mails the ledger in that way. In one program this is the lost fee, made late.
In another the first fee is now waived, and this is a second one. Both send the same bytes, so whatever the mail carries, the ledger must do the same with both. That holds for every n.
So the only rule that never books twice parks all that the scope ever leads to again, such as every beat of a repeating timer, each for an operator to retry.

We built that rule: a receiver doubts any hop that it has seen in another epoch. The open test passed. After a recovery that had lost nothing, 100 of the next 100 beats of a sound sender were parked, where none is now, and four tests of sound mail failed. It was not kept.
A hop could say at which number its epoch began, which would spare the scopes that lost nothing. One that lost a single beat would still have every later one parked, by the argument above, so we did not give it a format.

The calls of an actor with a made-up key still [get new keys](../calls/bug-generated-key-pays-twice.md).
