# With `disks-never-restored`, an old copy outvoted a running peer that knew better

`old_copy_outvotes_running_peer`.

**Who found it.** An independent tester, on real processes.

**How it showed.** The power failed within 100 ms of a turn, and one folder was put back. That node and one that had been down elected a leader, and overwrote the turn on the third, which was up throughout.

**The cause.** The setting made a rebooted disk count as proven, so its replicas asked nobody. Only marks could convict it, and the last had not been saved.

**The fix.** The setting proves nothing. Replicas recall as after any reboot, and do without only the peers that are down (`Witness.Excuses`). If the holder of the longest log goes down afterwards, the replica asks the rest again, so no operator is needed then either.

**Test.** `TestRunningPeersAreAskedAlthoughDisksAreNeverRestored`.

**Cost.** With the setting, a rebooted replica waits for its running peers' answers.
