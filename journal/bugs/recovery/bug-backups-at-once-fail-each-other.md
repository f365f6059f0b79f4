# Of two backups that began together, the slower failed

`backups_at_once_fail_each_other`

**Who found it.** One of our testers.

**How it showed.** A scheduler started two backups of a healthy cluster at once, each to a place of its own. The slower stalled for a minute, and failed with "every node that took the cut is out of reach".

**The cause.** Both chose the same epoch, and so read the same cuts. The first to end released them, and a node dropped a cut whoever else was reading it.

**The fix.** Each run of the command names itself when it holds cuts. A node drops a cut when the last that wants it has released it, or after three minutes without a hold, as before.
A command announces itself before it chooses its epoch, since the other may begin and end between that choice and its first hold.

**Test.** `TestBugBackupsAtOnceFailEachOther`.

**Cost.** One more request to each node as a backup begins, which takes up to 3 s if one is silent. The name is in the query, which earlier nodes ignore, so it needs no version.

**What is left.** Nodes of earlier releases still drop a cut at its first release, and two earlier commands of one epoch count as one. Both fail loudly, as they did.
