# A history can end without an error on turns that were lost

`history_ends_well_on_lost_turns`. **Open.** It is what [the fix for histories](bug-history-joins-two-pasts.md) left.

**Who found it.** One of our testers.

**How it shows.** A client had read 1,000 turns when a forced recovery lost 990, and 40 new ones came. It ended as if it had them all.

**The cause.** The last turn is read again only if the next page has a turn.

**The fix left to try.** Read it again after an empty page too, and fail if it is another, or the actor's position is below it. That costs each history a request.

**Test.** `test/bugs/real/history_ends_well_on_lost_turns/run.py`, expected to fail.
