# `resume` left out the records of a backfill

`resume_loses_a_backfill`.

**Who found it.** An independent tester.

**How it showed.** A source began at offset 3, and was later set back to 0. After a restore, `resume oldest` went back only to 3.

**The cause.** The trail's marks were lowered only to the next commit, by when the source had passed the backfill. That came with the ledger. By reading, the same happened when a broker cut its log back.

**The fix.** The trail is cut down to wherever reading begins: when a partition is taken, and with each fetch. No new mark passes a record that has no answer.

**Test.** `TestResumeSendsABackfillAgain`. A log that is cut back has only a unit test, `TestTrailPassesNoRecordAtAnOffsetThatIsGivenOutAgain`.

**Cost.** None that we know of.
