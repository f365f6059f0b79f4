# A replay applied none of the letters that were put back under 5002eb52

`replay_drops_letters_put_back_before_the_upgrade`.

**Who found it.** An independent tester.

**How it showed.** Each of ten got a new letter, which said to leave it if it had been put back before the upgrade. So all were lost.

**The cause.** The replay passed over the originals. The copies have no retry id, and the rule for such copies after the upgrade was applied to those from before it.

**The fix.** The originals are sent. A copy in the replayed range goes under its place, as that release sent it, and names its event: [one identity for a refused event](../../decisions/625-one-identity-for-a-refused-event.md). One that has had a letter for lacking its retry id gets that again.

**Test.** `TestReplayAppliesALetterThatWasPutBackWithoutARetryID`.

**Cost.** A second copy of such a letter, put back while the source was stopped for the restore, is sent too. It counts again if the backup has the first copy.
