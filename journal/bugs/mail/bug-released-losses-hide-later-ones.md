# Released losses hid later ones

`released_losses_hide_later_ones`.

**Who found it.** An independent tester, on real processes.

**How it showed.** Three losses were released, and their sender was recovered to before them. Three new ones were then not listed.

**The cause.** The released sum was taken from a count that the sender's recovery had set back.

**The fix.** Listed and released losses record the number up to which they were counted, and a scan counts only above it. A recovered sender learns those numbers, and begins its series beyond them.

**Test.** `TestLossesHoldWhenTheirSenderForgetsThem`, and `TestBooksBalanceThroughDrawnSkipsRestoresAndUpgrades`, in which a sender now goes back over several rounds.

**Cost.** A recovered shard asks every shard once more.
