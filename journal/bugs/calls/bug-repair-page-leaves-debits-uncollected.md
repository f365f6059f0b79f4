# The repair of a bad release left the waiting debits uncollected

`repair_page_leaves_debits_uncollected`.

**Who found it.** An independent tester.

**How it showed.** Thirty debits were made under a hold, and skipped after the deploy, as the manual said. None had left, but all ended as "may have acted", and Parcelwise set them aside for good.

**The cause.** Only the host that made a call could know that it was unsent, and a deploy replaces every host.

**The fix.** A call that is made under its service's hold is marked in its row. The mark is cleared by a commit before the first attempt, so any host that finds it knows. The list shows `never_sent`, and the manual skips only those, and has the others answered from the books.

The first thought was to note the date of the hold, and trust it while that hold stands. But a new host's table may not yet have a release that its predecessor acted on.

**Test.** `TestHeldServiceGetsNoCallUntilItIsReleased`, `TestCallThatLeftBetweenTwoHoldsMayHaveActed`, and `TestManualsRecipeMendsABadRelease`.

**Cost.** One more commit for each such call, at the release, from cluster version 14. Once a service has had a hold, each of its calls is read once more.
