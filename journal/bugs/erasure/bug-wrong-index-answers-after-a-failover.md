# An index that was found wrong answered again after a failover

**Who found it.** A review.

**How it showed.** The check after a deploy had met wrong entries, and queries got 503. After a restart of the host they got old values again.

**The cause.** Only the host's memory had the finding, and the check had mended the entries that showed it.

**The fix.** From cluster version 12 the job first writes a note into each of the shard's slices. A new host takes it up for as long as that job is unfinished there, and otherwise clears it.

**Test.** `TestIndexThatWasFoundWrongWaitsUnderEveryLaterHost`.

**Cost.** A small row in each slice of a shard that has had a wrong entry.
