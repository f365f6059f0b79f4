# A redo brought closed accounts back

`redo_revives_what_send_all_would_not`.

**Who found it.** An independent tester.

**How it showed.** A bad release refused a `send-all`. Ten accounts then ended, and the redo gave them a state and debited them.

**The cause.** The turn did not record `Keelhaul-If-State`, and the redo had no such check.

**The fix.** A refused turn records it, and the redo is refused again if the actor has no state. An older turn does not say, so if its actor has ended since, the redo waits for `--anyway`.

**Test.** `TestRedoKeepsItsConditionAndDestroysNoLaterTurn`.

**Cost.** Three bytes in each refused turn, from cluster version 14.
