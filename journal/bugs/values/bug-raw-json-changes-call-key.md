# Raw JSON that now comes back exactly can change a call's key

**Who found it.** One of our testers.

**How it showed.** A backup from before cluster version 7 was restored, and a lost message was sent again. Its nil `json.RawMessage` passed through mail into a request, and the service saw a second key.

**The cause.** A key is made from the request. The first time the nil had come back from the mail as `null`, and the request had that. With [its original](bug-raw-message-changes.md) it is nil, and `omitempty` leaves it out.

**The fix.** None. A lost turn may have been taken before the version rose or after, and nothing that survives says which. Two ways were run against the test.

1. No originals in a cluster that began before version 7. The test passes. But every such cluster then [alters raw JSON](bug-raw-message-changes.md) for good, in plain use, to spare one restore. That is the worse bug.
2. The restored cluster stays at its backup's version. The test passes too. But if the version had risen between the backup and the loss, the turns after that get a second key instead: an order of 900 cost 1,800.

**No later release can mend it.** Take one backup of version 6, and two histories after it: the order is taken before the version rises, or after. Released programs gave the service one key in the first and another in the second.
The restored cluster has the same bytes in both, and can give only one key. To leave null members out of every key would match the second history alone, and would change the key of each request that has a null.
The requests themselves differ too, so this is a case of [a request that comes out otherwise](../calls/bug-restore-changes-request.md). A backup of version 7 or later is not affected.

**Test.** `TestBugRawJSONChangesCallKey`, which is expected to fail.

**Cost.** None.

**What is left.** All of it. Take a backup just before the version rises, and another just after. Restore the first with `--cluster-version 6`, and let the version rise once the lost messages have been sent again. The key was then the same on real nodes.

**Later.** Closed, as [entry 196](../../decisions/196-naming-calls.md) tells. The tests that are named above were replaced.
