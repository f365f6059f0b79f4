# A retry of mail that only awaited a release paid a lost call again

`retried_news_pays_a_lost_call_again`.

**Who found it.** An independent tester. No release had it.

**How it showed.** A recovery lost an order, its mail and the payment that the mail made, and forgot some unrelated mail. The order was sent again, and its mail was parked. The operator found it on no list and retried it, and the bank got the payment under a second key.

**The cause.** [An attempt at another bug](bug-shared-work-with-another-body-repeats.md) parked all mail of recovered shards until the release. A retry says that parked mail is news, and so gives its calls new keys.

**The fix.** That attempt was undone, so mail that is like nothing on a list of traced mail is applied at once. Its calls keep their keys.

**Test.** `TestBugRetriedNewsPaysALostCallAgain`, which failed before.

**Later.** That mail is parked again, with another answer to this harm: see [journal 320](../../decisions/320-mail-waits-for-a-release.md).
