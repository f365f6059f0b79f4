# `disks-never-restored` was confirmed before running nodes had saved it

`never_restored_is_confirmed_too_soon`.

**Who found it.** An independent tester, on real processes.

**How it showed.** The power failed just as the command returned, and the node that had been asked stayed down. The other two waited for a vouch.

**The cause.** The change was in their logs, and not yet in the copy of the table that a starting node reads.

**The fix.** `true` is confirmed once every running member has saved that version of the table.

**Test.** `TestDisksNeverRestoredIsConfirmedOnceRunningNodesHaveIt`.

**Cost.** The command takes a sync longer.
