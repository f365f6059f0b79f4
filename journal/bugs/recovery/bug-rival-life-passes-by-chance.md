# Chance decided whether an old copy was caught

`rival_life_passes_by_chance`. It came with [the random start of a boot's numbers](../replication/bug-copy-at-the-same-address.md), and was never released.

**How it showed.** Two lives began the same boot from one snapshot. Before, the one with fewer syncs was behind the other's marks and page. Now it was ahead, half of the time.

- A cluster of one was restored on purpose and went on. The folder that it had given up was put back, and was trusted, although the page had seen ten later writes.
- On five nodes such a disk counted as proven by its page, although a replica peer had a mark that it never made.
- Three machines and their copies had each rebooted once. A running copy was moved among the originals, and by the draw nobody was behind a mark. All three went on, with different rows under the same terms.

**Cause.** The page and the check of each message asked only whether a number was higher than the disk's.

**Fix.** A number of the disk's latest boot that is below where the disk began it counts there as a higher one does (`Disk.Rival`). A disk that hears of a number that it skipped, as it starts, is not proven, so its replicas ask their peers.

**Tests.** `TestBugRivalLifePassesItsPage`, `TestBugRivalLifeCountsAsProven` and `TestBugRivalLifeGoesOnRunning`. Each fails without the fix.

**Cost.** An atomic read for each message, which was not timed. Where a running copy and the originals have begun the same boot, an original that hears from it now always sets its disk aside, and not half of the time. No format changes.

**Attacked.** No sound disk was convicted in 12 clusters of three to five whole nodes, each with 40 rounds of kills and power cuts from 1 ms to 4 s apart, and no turn was lost. That test was not kept, and it delayed no packets.
By reading, a late packet cannot convict: a number leaves a node only after the sync that saved where its boot began. A running copy of a later boot [still passes](bug-running-copy-diverges.md).

**A test that had the bug in its model.** `TestPageKnowsTheLastMemberThatSynced` was written beside this fix, and took a disk for old only if its number was the lower.
In its seed 6 a disk lacks the last write, which a rival life made under lower numbers. The page now convicts it, and the test called that wrong.
The test now demands that verdict of such a disk, and still forbids it for every other. Its seeds and steps are as they were.

**A test that could miss the bug.** `TestBugRivalLifeGoesOnRunning` complained only if the copy's rows still differed at the end. With the safeguard broken, they were the same again in 26 runs of 320, and `make sabotage` failed so once.
It now demands that the copy or the original stops, whatever their rows. It failed 400 runs of 400 with the safeguard broken, and passed 800 of 800 with it whole.

**That change was checked** by someone who did not write it. It is stricter: it only drops one of the three conditions for failing, and the steps, the seeds and the 15 s are as they were.
In 60 runs each with the safeguard broken, the old test passed 4 times and the new one never. With it whole, the new one passed all 60.
As before, the test is content if the originals stop and the copy goes on.
