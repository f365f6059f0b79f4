# A refusal's letter is written again once the first has been deleted

`deleted_letter_is_written_again` is fixed.

**Who found it.** A review.

**How it shows.** Two sources refuse a record. One's letter is put back and counts, and is then deleted or expires. When the other's is put back, the first source writes its letter again. If that is put back without its id too, the record counts twice.

**The cause.** The dead-letter topic is a source's [only record of its letters](bug-two-sources-letters-breed.md).

**Why it is open.** The cluster's stored refusal does not say whether a letter followed it, so to go by that would lose the only letter after a crash. A fix needs a lasting record of each refusal, and was not tried.

**Test.** `TestBugDeletedLetterIsWrittenAgain`, which is expected to fail.

**Since.** The letter is still written again, but all its copies have one id for their retry, and count once. The test is `TestRefusalCountsOnceThoughItsLetterIsDeleted`. See [336](../../decisions/336-sources-that-do-not-guess.md).
