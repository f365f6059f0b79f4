# A host behind narrow links kept its shard while a large write crawled

`host_behind_narrow_links_keeps_its_shard`.

**Who found it.** One of our testers.

**How it showed.** With links of 1 Mbit/s on the host, one write of 3.9 MB stopped its shard for 80 s. Version 8 took 15 to 19 s. [Our fix](../replication/bug-large-state-never-crosses-a-narrow-link.md) made it worse.

**The cause.** A leader handed over only once its followers fetched the same entries again, and they now wait for as long as those keep coming.

**The fix.** It also counts a follower as not reached if an answer to its fetch has not left after 9 s. That takes no disk, so a slow one moves nothing. The script now gives 12 s.

**Test.** `TestBugHostBehindNarrowLinksKeepsItsShard`.

**Cost.** Where all links are as narrow, the shard [moves in vain](bug-narrow-links-hand-a-large-write-round-for-ever.md).
