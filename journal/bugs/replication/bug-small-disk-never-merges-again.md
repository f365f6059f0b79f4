# A disk that was small for its memory never merged again

**Who found it.** An independent tester, on real processes: `small_disk_never_merges_again`.

**How it showed.** On 1 GiB with `--memory 4GiB`, every send got 429 after all actors had ended. 474 MiB were dead states, and 455 the log.

**The cause.** The log, the flushes and a merge's step were sized by the memory, and the reserve was capped by the disk. One flush went far into it, and no step fitted in the rest.

**The fix.** Those sizes follow the smaller of the two, so the reserve holds 16 write buffers on any disk of 64 MiB or more. When room is tight, a file that a merge has partly passed may be rewritten too.

**Test.** `TestLogAndFilesFollowTheSizeOfTheDisk`.

**Cost.** A disk of under 16 GiB may flush more often. The sizes are chosen at a start, so a disk that is enlarged gets larger ones at the next.
