# A sender was told to send again what had been applied

`after_expired_id`: a sender named its last message in `Keelhaul-After`, after a silence longer than the retention. It got 425, with the words that this message
"has not been applied; send it". A sender that did so had it applied twice.

**Cause.** The id had expired, and a host cannot tell that from one that never came.

**Fix.** Ids [no longer expire](bug-id-forgotten-after-retention.md), so the new message is simply applied. For an id that its message has waived, or that expired
under an earlier version, only the sender knows which case it is. The 425 now says that the actor does not know the id, and what to do in each case: send a message that has had no 200 or 422, and
stop naming one that has. Our Go client names only messages that it has had no answer for, and the other two name none.

**Tests.** `TestBugAfterExpiredID`, and `TestOnlyAWaivedIDExpires` for a waived id.

**Cost.** None of its own.

**Not taken.** Letting a message through when its actor has had an id expire would break the order for a predecessor that is merely late.

**Attacked.** An independent reviewer found that the test still passed if ids expired again, since it looked only for the old words. It now requires the 200.
