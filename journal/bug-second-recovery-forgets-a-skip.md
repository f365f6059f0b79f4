# Second recovery forgets a skip

`second_recovery_forgets_a_skip`. Open; no fix has been tried. [Its script](../test/bugs/real/second_recovery_forgets_a_skip/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

- **Harm.** Two fees are sent and one is applied, with nothing parked or listed. **Regression**: 79a1140c (`--old`) parks nothing, and applies both.

- **Needs.** Two forced recoveries of a sender's shard, and between them a skip of news that was like listed mail, which the kept replica misses.

- **Promise.** docs/recovered-mail.md: "Once you have skipped one for being like listed mail of another root, that goes for that root too": its mail is parked, not dropped.

- **Trigger.** The skip comes after the second recovery's keeper has stopped. The control skips before that, and the repeat is parked.

- **Seen.** 2 of 2 at 552ae6bd, and once in a wider probe. The receiver's shard must keep its majority; if it loses the skip too, all is well.

- **Cause** (from the code). `reserveAlike` writes `tagDecided` only on the sender's shard. The recovery loses that row, the receiver keeps the skip, and the scan does not make the mark again.

- **Fix to try.** When a scan finds that a receiver has passed a piece without a turn, mark as decided the roots that are listed for that route.
