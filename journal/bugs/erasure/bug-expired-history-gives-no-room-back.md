# History expired, and its room did not come back

`expired_history_gives_no_room_back`.

**Who found it.** One of our testers.

**How it showed.** A burst took three small disks to their reserve, and sends were refused. All of its history expired, and 110 s later no disk had shrunk and sends were still refused.

**The cause.** Pebble drops the tables that a range deletion covers only if they are in a lower level. Those in level 0 stay until a dozen flushes lie on top of each other, and nothing more is written over an expired partition.

**The fix.** Every 5 s, a disk with less than twice its reserve looks in level 0 for tables in whose span no row is left, and has their pile compacted (`internal/disk/reclaim.go`). A compaction writes before it frees, so it is begun only if
the other tables that it meets would fit twice into what is free, and no open snapshot keeps the deleted rows. Tables now also end where spilled log entries do, so that a truncated log goes the same way.
On real processes the disks went from 357 to 143 MiB within 2 s of the last expiry, and the first send was served.

**Test.** `TestBugExpiredHistoryGivesNoRoomBack`, and `TestReclaimWaitsForRoomToRewriteWhatIsKept`.

**Cost.** Up to two more small files for each flush. On a disk that is getting short, a seek for each table of level 0 every 5 s, and some compactions come sooner. No format changes.

**What is left.** Deleted rows that share their tables with live ones still wait for Pebble's own compactions. Those do not ask whether they fit. The tester once saw them fill two disks, which was not repeated.
