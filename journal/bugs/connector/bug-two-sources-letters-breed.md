# The letters of a record that two sources refused never ran out

`two_sources_letters_breed`.

**Who found it.** An independent tester.

**How it showed.** Two sources of one topic refused a record. Each dead letter was put back once, without `keelhaul-id`. After 6 letters both actors had the event 3 times, and 2 more letters waited.

**The cause.** The source that a letter does not name sends it under `keelhaul-first-id`, and gets the stored refusal. It then wrote a second letter for that refusal, and each could count once.

**The fix.** Before a source writes a letter for another's, it reads the dead-letter topic. It writes none if it has one there for the same actor and id, with the same code or a refusal.
A replay after a restore passes over another's letter by the same record, since that now has no letter at its own offset.
A review also found that an invalid letter of another source got its new place for an id, so that it could count twice once it was mended. It now keeps the first id.

**Not taken.** To drop every stored refusal of another's letter needs no reading. But a source that was renamed, or that began after the original and crashed, would lose its only letter.

**What is left.** The topic is the only record. If a source's letter has been deleted or has expired when the other's is put back, it is [written again](bug-deleted-letter-is-written-again.md), with the same `keelhaul-read-by` and `keelhaul-id`.

**Tests.** `TestRecordThatTwoSourcesRefuseCountsOnceInEach`, `TestRecordThatTwoSourcesRefusedCountsOnceAfterARestore`, `TestSourceWithNoLetterOfItsOwnWritesOneForAnothers`.

**Cost.** One read of the dead-letter topic for each batch of rejections that has another source's letter. The source's other letters and its commits wait for that.
