# A file system that reports no size was never merged

**Who found it.** An independent tester, on real processes: `disk_without_a_size_is_never_merged`.

**How it showed.** On tmpfs with `size=0`, turns got 429 with room to spare, and the folder grew without bound.

**The cause.** Only an error counted as "cannot say". Zeros were ample to one reader of the figures, and full to the others.

**The fix.** The file system is wrapped once, as the disk is opened, and a size of zero becomes that error.

**Test.** `TestDiskWithoutASizeIsMergedAndCompacted`.

**Cost.** None. Such a disk has no reserve.
