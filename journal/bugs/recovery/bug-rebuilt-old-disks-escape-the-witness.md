# Old disks whose replicas have been rebuilt never stop

`rebuilt_old_disks_escape_the_witness`. It is open.

**Who found it.** An independent tester, on real processes.

**How it showed.** All disks went back to a snapshot, and served without their archive. Each was replaced in turn. When the archive was back, a read lacked an archived turn, its position was given out again, and `doctor` exited 0.

**The cause.** A rebuilt replica's log begins after the archive's position. The shipper takes that for a dropped log and not a forked one, and begins a new generation. By the code, logs that are dropped after six hours without the archive go the same way. That was not run.

**What was done.** [Rebooted disks now wait for their archive](../../decisions/711-rebooted-disks-wait-for-their-archive.md), so the script needs a false `disks-never-restored`. The cause remains, and no fix of it was tried.

**A fix to try.** Keep in each shard's replicated state a position and a sum that the archive is known to have.

**Test.** test/bugs/real/rebuilt_old_disks_escape_the_witness, which is expected to fail.
