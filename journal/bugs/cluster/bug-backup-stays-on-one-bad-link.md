# A backup stayed with the one node whose link was bad

`backup_stays_on_one_bad_link`.

**Who found it.** One of our testers.

**How it showed.** One node's link to the command carried small answers and no pages. The backup had not ended after 70 s, though two other nodes had every shard.

**The cause.** [The fix for slow links](../recovery/bug-restore-never-crosses-a-slow-link.md) asked the same node again, with more time.

**The fix.** A page that is slow goes to the next replica. Its shard's time doubles only when as many have been slow as there are replicas.

**Test.** `TestBugBackupStaysOnOneBadLink`.

**Cost.** Where all links are slow, each shard finds that out for itself.
