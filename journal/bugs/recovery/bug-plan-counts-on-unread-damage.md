# A recovery counted on a survivor whose damage nothing had read

**Who found it.** [The check of the new store](../../decisions/243-the-new-store-checked.md), which flipped bits on all three disks.

**How it showed.** Two nodes met their damage and set their disks aside. `keelhaul recover` restarted every shard on the third, which stopped as soon as it copied one. A second recovery was needed.

**The cause.** A plan read every row of a disk that was set aside, and none of a running one.

**The fix.** Before a plan that restarts shards is shown, every living node makes a checkpoint and reads every block of its files, past its caches. Damage fails that disk as any read would, and the plan is refused with what to do.
A reading counts for ten minutes and twice its own time. If each plan began a new one, as for disks that were set aside, the nodes of a large cluster would never all be done at once.

**Tests.** `TestNoPlanCountsOnASurvivorsUnreadDamage`, `TestScrubFindsDamageThatTheCachesHide`.

**Cost.** A recovery waits until the largest store has been read. `recover` on a whole cluster reads nothing.

**What is left.** Damage that comes after the reading is a new fault, and needs a new recovery.
