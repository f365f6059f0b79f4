# Raw JSON that now comes back exactly can change a call's key

**Who found it.** One of our testers.

**How it showed.** A backup from before cluster version 7 was restored, and a lost message was sent again. Its nil `json.RawMessage` passed through mail into a request, and the service saw a second key.

**The cause.** A key is made from the request. The first time the nil had come back from the mail as `null`, and the request had that. With [its original](bug-raw-message-changes.md) it is nil, and `omitempty` leaves it out.

**The fix.** None. The request really is another, and a message does not say that it was once taken under an earlier version. To keep no originals in any cluster that began before version 7 would go on altering every such value there for good, to spare one restore.

**Test.** None yet.

**Cost.** None.

**What is left.** All of it. Restore such a backup with `--cluster-version 6`, and let the version rise once the lost messages have been sent again. The key was then the same on real nodes.
