# `keelhaul mail` counted nothing as parked on a silent shard

`mail_counts_no_parked_on_a_silent_shard`.

**Who found it.** An independent tester, on real processes.

**How it showed.** While a shard paused for 7 s, the command exited 0 and said that nothing was parked. The release then applied a repeat.

**The cause.** The count ignored the shards that the list of parked messages names as unreachable.

**The fix.** The command fails with exit code 3, and so does a release.

**Test.** `TestParkedMailIsNotCountedWithoutEveryShard`.

**Cost.** The operator runs it again.
