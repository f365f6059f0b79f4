# A record that was a dead letter was applied after its key's later records

`dead_letter_is_applied_out_of_order`.

**Who found it.** An independent tester.

**How it showed.** A record failed three times, and later ones were applied. After a restart of the connector, and again after a restore, it was read once more, succeeded, and overwrote the newer status.

**The cause.** A failure leaves the id free, and the source sent whatever it read again.

**The fix.** A record that may have been read before is passed over if it has a letter of this source that is no refusal's. The probe for a delay sends only what has been sent.

It is not whole. A connector that is killed between a failure and the writing of its letter still sends that record again, and so does a replay once the letter is gone. Closing that needs the cluster to bar the id before it takes the key's next record.

**Test.** `TestRecordThatHasFailedComesBackOnlyByItsLetter`.

**Cost.** A source reads its dead-letter topic when it takes over a partition with records that may have been read, and waits if it cannot.
