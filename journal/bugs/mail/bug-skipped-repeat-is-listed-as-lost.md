# A skipped repeat was listed as plainly lost

`skipped_repeat_is_listed_as_lost`.

**Who found it.** An independent tester, on real processes.

**How it showed.** An operator skipped a parked repeat, and ran `mail release` at once. A second recovery took the skip from the receiver. `keelhaul mail` then listed as lost a fee that the receiver had, and did not say that it had been parked. Making up for it would charge twice.

**The cause.** There were two. The router [left the count out](../clients/bug-list-of-losses-hides-skips.md). And the sender noted that a piece had been judged only if its next delivery still had a doubt, which the release had ended during the back-off.

**The fix.** The sender notes it when it agrees to the skip, before the receiver carries that out. Mail that is parked because both ends have lost it was skipped without that agreement, and now needs it too.

**Test.** `TestBugSkippedRepeatIsListedAsLost`, for five kinds of doubt.

**Cost.** A skip always waits for a commit on its sender's shard.
