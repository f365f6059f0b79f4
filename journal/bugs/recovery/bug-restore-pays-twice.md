# After a restore, a message that was sent again paid twice

`restore_pays_twice`

**How it showed.** An account was settled after a backup. The cluster was restored, and the client sent `settle` again under its old id, as
[the guide](../../../docs/backup.md) tells it to. The provider debited the customer a second time.

**The cause.** A call's key was [drawn at random](../../decisions/60-calls-to-the-outside.md) by its turn. A turn that was lost and taken again drew another.

**The fix.** A turn now has a *cause* of 16 bytes (`internal/app/cause.go`). A client's message has the hash of its id, its body, its actor and the cluster's *lineage*. Mail and timers are saved with a
hash of the cause of the turn that wrote them. A call's key is the hash of its turn's cause, the service, the request, and how many equal calls the turn made before it.

- The lineage is the id of the cluster that a chain of restores began with. So an unrelated cluster that gets the same message makes other keys.
- Neither positions nor the numbers of mail go into a cause. After a restore they belong to other messages, and a new call would be taken for an old one.
- A message whose id expires may be applied again, so it got a random cause. So did the mail and timers that version 2 saved. Both [can now be traced](bug-recovery-repeats-late-mail.md).

**What is left.** A request that [comes out otherwise](../calls/bug-restore-changes-request.md) the second time.

**Tests.** `TestBugRestorePaysTwice`, and `TestACallsKeyFollowsItsCause` for mail, timers, sequels, another order, a second restore and an unrelated cluster. `make sabotage` breaks it.

**Cost.** 18 bytes for each piece of mail and each timer while it waits, a SHA-256 for each of them and for their turn, and one more look-up for each call. The time is not measured by itself.
Mail, timers, parked messages, the table's settings and a backup's manifest each have a new field.

**Attacked.** An independent reviewer tried repeating timers, other orders of sending, reused ids and mail that comes twice, and [all four went wrong](../calls/bug-call-keys-drift.md); they are fixed.
Parking, expiring ids, ended actors and the limit on a turn's size were read, and nothing was found. No real forced recovery was run.
