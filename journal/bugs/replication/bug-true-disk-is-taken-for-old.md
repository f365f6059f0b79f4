# The newest disk was taken for an old one, after an old copy had been started in its place

`true_disk_is_taken_for_old`. Three nodes were started on old copies. They waited, and said to put the newer folders back. When that was done, they said the same again.
Run 34 of `make promises` found it.

The page [counts the claims](../recovery/bug-old-copy-and-old-peer.md) that its disk has saved. The copies had saved each other's claims as they waited, and so had taken their pages past the true disks.
Now only a disk that agrees with its page adds to that count, and only such a disk is judged by it.

The test is `TestBugTrueDiskIsTakenForOld`. It costs nothing.
