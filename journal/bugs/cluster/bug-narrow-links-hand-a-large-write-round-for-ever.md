# Where all links were narrow, a large write moved its shard round for ever

`narrow_links_hand_a_large_write_round_for_ever`.

**Who found it.** One of our testers.

**How it showed.** At 2 Mbit/s a write of 3.9 MB never committed, and each retry stopped its shard. It never did at version 8 either.

**The cause.** [Each leader handed over](bug-host-behind-narrow-links-keeps-its-shard.md) after 9 s, to one with the same links.

**The fix.** A replica that gets the shard back while it is still declining it lets the entry through.

**Test.** `TestBugNarrowLinksHandALargeWriteRoundForEver`.

**Cost.** The shard first moves two or three times, and then waits for as long as the entry takes.

**What is left.** That wait was 59 s in the script. It is open as `large_write_on_narrow_links_stops_its_shard`, and `TestBugLargeWriteOnNarrowLinksStopsItsShard` is expected to fail. [Its own file](bug-large-write-on-narrow-links-stops-its-shard.md) tells what was tried.
