# Mail that was listed as lost was also applied again

`lost_mail_stays_listed_after_its_senders_loss`.

**Who found it.** An independent tester, on real processes.

**How it showed.** An account lost three charges, and their sender then lost its turns. The clients sent again. All three were applied, and still listed to be made up for.

**The cause.** The sender's scan knew nothing of the receiver's losses, so the repeats passed for news.

**The fix.** The scan begins by asking for listed and released losses. If the sender has gone back to before one was counted, mail on that route is parked until a release.

**Test.** `TestLossesHoldWhenTheirSenderForgetsThem`, and `TestBooksBalanceThroughDrawnSkipsRestoresAndUpgrades`, in which a sender now goes back over several rounds.

**Cost.** News on such a route waits too. It needs cluster version 12.
