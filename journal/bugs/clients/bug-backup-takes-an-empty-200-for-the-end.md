# A backup took a proxy's empty 200 for the end of a shard

`backup_takes_an_empty_200_for_the_end`.

**Who found it.** One of our testers.

**How it showed.** Behind a proxy that answered one request in three with an empty 200, `backup`, `verify` and `restore` all succeeded, and up to 50 of 300 payments were missing.

**The cause.** A page without rows ends a shard. An answer that did not name the cluster was refused only if the one before had named it, and otherwise passed for that of an old node. [The checks of the clients](bug-go-client-takes-any-200-for-a-read.md) had not reached this command.

**The fix.** An address that has ever named the cluster must always do so. Rows must come as `application/octet-stream`, other answers must have their members, and each request has an echo. That holds for a restore too.

**Test.** `TestBugBackupTakesAnEmpty200ForTheEnd`.

**Cost.** None.
