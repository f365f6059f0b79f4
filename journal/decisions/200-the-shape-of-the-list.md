# Where the list of forgotten mail lives, and how mail is numbered after it

These are the choices within [199](199-a-scan-for-forgotten-mail.md). Only the option that was taken was built, so the others have reasons and no numbers.

**Numbers.** A recovered sender's numbers may have been used, so all its mail needs new ones.

| Option | |
| --- | --- |
| Rewrite the outboxes, as the study had it | Every row goes through its actor's mailbox, beside turns that number new mail before the scan knows how high. |
| A series beside the number, in the receiver's count | Every place that compares numbers must compare pairs: parked ids, strikes, the quarantine. |
| **The relay adds a multiple of 2^40 as it delivers** | No row is rewritten, and the receiver needs nothing new. The low bits run on, so it still sees a gap. |

The multiple is a row in each slice, and not in the shard's Meta, since a backup has only rows. It comes from the numbers found and not from the epoch, which two recoveries can share.

**Where mail is checked.** In the relay, on its way out, and not in the turn. Turns then need no list and never wait for the scan, and mail that was in the outbox at the recovery needs no pass of its own.
One entry deletes the piece from the list and empties its repeat in the outbox. The empty piece is still delivered, so the numbers have no hole.
A repeat may wait behind the very piece that is parked for its root. So the relay's inquiries check the mail behind it too, and tell the receiver when the doubt has ended.

**Finding the pieces.** A busy account has a million senders, and a search of its history for each would be quadratic. So each record names the position of the last from that sender, and the count names the newest.

**Equal means the same scope as well.** The study compared sender, receiver, root, name and body. But an actor that has lost a turn for mail, which is not sent again, may rightly send an equal piece for other mail of that root.
Eight bytes of the scope's id tell them apart. They also keep what an operator has called news from being dropped further on, and mail of an id that expires from being dropped at all.

**Roots are copied to every recovered shard.** If the shop's and the agent's shards both forget the mail between them, only the agent's finds anything, and the repeat begins at the shop.
The copies lie under the shard's first slice, so the upper half of a split fetches its own. A copy is deleted when mail finds, by asking, that its original has gone.

**The root leaves out the body.** A client that sends the same id in other bytes means the same event.

**Late deliveries.** What a shard says of its counts must be final. Options: a fence for each recovered range in Meta, which every entry would then rewrite; or the table.
A delivery carries its shard's epoch, and is refused if the table has a later one. A host answers a scan only from a session that began after its table had the recovery, and otherwise fences again, which empties its mailboxes.
So every shard has one more fence after a recovery. That table also has the hold on calls.

**A gap at the receiver.** The study parks the sender's next piece whenever its turn leads to anything. The first piece of a scope has the same keys whatever was lost, and the old code let it pass.
A sender knows without any row that a piece is first if its own turn opened its scope, which covers a client's message that mails an actor which calls. All other mail counts as not first, so more of it is parked than the tallies needed.

**An operator's decision ends dropping for that root.** Three lost beats come again as one that stands for three. It is parked, and the operator skips it. The next three are equal to the lost ones, and would have been dropped as well.
That still happens to beats that come while the first is parked. If the operator does nothing, the sum is right: the parked one is applied once the others have struck the list off.

**Backups.** A shard takes no cut while its list is incomplete, since its rows do not say so. A restore of a newer backup rounds the count of recoveries up to a multiple of 64, so a remainder always means a recovery that had no scan.
