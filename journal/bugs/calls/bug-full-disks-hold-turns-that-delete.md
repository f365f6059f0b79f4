# Nearly full disks held back turns that delete

`full_disks_hold_turns_that_delete`

**Who found it.** One of our testers.

**How it showed.** With less than half of the reserve free, a turn that only deleted 99 of 100 items got 429, and so did one that shrank an item or cancelled timers. The application could not make room.

**The cause.** A turn counted as deleting only if it put no row, and every deletion puts the collection's length. Nothing was taken off for the items that it deleted or replaced, and a cancelled timer counted as growth.

**The fix.** `netChange`, in `internal/host/room.go`, compares each row with the one that it replaces, and takes a cancelled timer that was set for a deletion, in a turn that causes no others.

**Test.** `TestBugFullDisksHoldTurnsThatDelete`.

**Cost.** While room is short, a turn reads each item and timer that it replaces.
