# Two nodes of one process could share a data folder

**Who found it.** One of our testers saw it once, and a test repeated it.

**How it showed.** A second `Node` in one process started on a live folder, by way of a symbolic link. Both then wrote to one store.

**The cause.** The system's lock keeps out only other processes. Pebble knows the locks of its own process by the names of their files.

**The fix.** The process knows the files that it has locked by device and inode (`internal/disk/files/lock.go`), so a link, a relative path or a second mount makes no difference.

**Test.** `TestBugTwoNodesShareAFolder`.

**Cost.** None.
