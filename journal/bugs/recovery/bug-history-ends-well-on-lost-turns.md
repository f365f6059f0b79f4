# A history ended without an error on turns that were lost

`history_ends_well_on_lost_turns`. It is what [the fix for histories](bug-history-joins-two-pasts.md) left.

**Who found it.** One of our testers.

**How it showed.** A client had read 1,000 turns when a forced recovery lost 990, and 40 new ones came. It ended as if it had them all.

**The cause.** A page was asked for by its position alone, and the last turn was read again only if the next page had a turn.

**The fix.** Each later page names the last turn's token in `Keelhaul-Last-Token`, as a watch does. Unless the page begins with that same token, the node looks the turn up, and answers 410 if it is another or the actor has not reached it.
If it has outlived the retention, the count of recoveries decides. The node checks the parts of one response in the same way (`historyAfter` in `internal/gateway/rewound.go`).

**Tests.** `TestBugHistoryEndsWellOnLostTurns`, and `TestAllClientsAreToldTheTruth`, "of a history whose end is lost". The tester's script holds.

**Cost.** One more read at the host for each history, and no more requests. A history whose last turn is from before a recovery, and expires between two pages, gets `expired` though nothing was lost. Earlier nodes ignore the header.
