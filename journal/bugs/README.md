# Bugs

One entry for each: how it showed, its cause, the fix, the test and the cost. Only the [known issues](../../README.md#known-issues) say which are open,
whatever an entry says. Entries were sorted into areas by their words, so search all areas for a name.

- [Stored values and releases](values/README.md)
- [Mail between actors](mail/README.md)
- [Calls and timers](calls/README.md)
- [Erasure, retention, the feed and indexes](erasure/README.md)
- [The connector](connector/README.md)
- [Clients and the HTTP API](clients/README.md)
- [Handlers, memory and overload](handlers/README.md)
- [Workers](workers/README.md)
- [Replication and disks](replication/README.md)
- [Membership and placement](cluster/README.md)
- [Recovery and backups](recovery/README.md)
- [Keys and tokens](security/README.md)
- [Commands, the console and tests](tools/README.md)

## Superseded

These mechanisms are gone. Their entries' measurements and mistakes still stand.

- **Stamps and probes.** The runtime now writes values by their fields ([181](../decisions/181-the-runtime-writes-values.md), and [182](../decisions/182-the-22-bugs-of-stored-values.md) for the bugs that were open). The writer that these mended is deleted. Their reader is frozen, and reads only old values ([183](../decisions/183-freezing-the-old-reader.md)).
- **A receiver's guesses at repeated mail.** Stubs, tallies and trails are deleted. A recovered shard scans for what it has forgotten ([199](../decisions/199-a-scan-for-forgotten-mail.md)).
- **Rivals, and going back by a vouch.** Every recovery founds a history, and going back to old folders is a recovery ([194](../decisions/194-every-recovery-founds-a-history.md)). Tokens go by the date ([195](../decisions/195-tokens-by-the-date.md)).
- **The quarantine and its sandbox.** Nodes count deaths, and then run code in workers ([530](../decisions/530-go-in-workers-after-a-crash.md)).
- **Guesses at a call's key.** The program names its calls ([196](../decisions/196-naming-calls.md)), and none leaves after lost turns until it is released ([197](../decisions/197-holding-and-ending-calls.md)). A call with no name still has the key that these describe.
