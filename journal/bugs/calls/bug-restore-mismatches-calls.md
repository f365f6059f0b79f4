# After a restore, a beat or one of several like messages paid twice

`restore_mismatches_calls`. These are three gaps that [making keys from causes](bug-call-keys-drift.md) left, for requests that come out the same.

| How it showed | The cause |
| --- | --- |
| A restored timer collected three instalments, and five were paid. | A beat's cause held the number of beats missed, so all but its first had new keys. |
| A turn had sent two messages of one name to one actor, and now sent only the second. That was paid twice. | Such messages were known by their rank. |
| Their bodies began with a random number, and now sorted otherwise. Both were paid twice. | The rank is by the bodies. |

**The fix for beats.** A beat's cause is made from that of the beat before, and from no time. So the nth beat after the backup has the key of the old cluster's nth, and the
service's books come to agree with the actor's, as if the cluster had been down since the backup. What that cannot serve is [an open bug](../recovery/bug-restore-repeats-beats.md).

**The fix for like messages.** The order of sending fails for a range over a map, and the bodies fail if they hold the time or a random number. So keys now use neither. Such messages are *siblings*, as are
a turn's questions with one sequel and its equal calls. They and all that comes of them carry a second cause, which they have in common, and a call's key is made from that and its request.
Where that is the same for several calls, the actor that makes them numbers them as they come, in rows of its own (`callKey` in `internal/journal/timers.go`). The service cannot tell those calls apart, so any order is right.

**Tests.** `TestBugRestoreMismatchesCalls`, `TestSiblingsNumberTheirEqualCalls`.

**Cost.** Siblings' mail and timers take 24 bytes more. A call that comes of one reads two rows and writes two, of about 25 bytes and the actor's address each, which are kept for the actor's life. Parcelwise has no siblings. The time is not measured.

**Attacked.** An independent reviewer found by reading no way for two calls to share a key after a restore. After a forced recovery there were two, [which are fixed](bug-recovery-drops-equal-call.md).
