# `promote --release-calls` also settled the books

`promotion_that_releases_calls_settles`.

**Who found it.** A review of what earlier fixes had left.

**How it showed.** A timer made a lost call again under another key, and the bank took the sum twice.

**The cause.** The opening marked the lost calls as all accounted for, which the operator had not said.

**The fix.** It only releases them, as [a restore](bug-restore-that-releases-settles-the-books.md) does. The seal needs no new field, since the table's leader works out the opening.

**Test.** `TestPromotionThatReleasesItsCallsLeavesTheBooksOpen`.

**Cost.** Unnamed calls of earlier work are parked until `calls settle`.
