# A restore never crossed a slow link

`restore_never_crosses_a_slow_link`.

**Who found it.** One of our testers.

**How it showed.** Over 4 Mbit/s, with states of 0.9 MB, `keelhaul restore` loaded nothing, and gave up after a minute.

**The cause.** Each request had 10 s in all, and was then begun again. The pages of a backup had the same limit.

**The fix.** When a page has used up its time and the node still answers a small request, pages get twice as long, up to five minutes. A backup [first tries the other replicas](../cluster/bug-backup-stays-on-one-bad-link.md).

**Test.** `TestBugRestoreNeverCrossesASlowLink`.

**Cost.** After that, a node that falls silent holds the command up for as long.
