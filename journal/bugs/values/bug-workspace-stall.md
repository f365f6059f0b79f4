# One failed send stopped every turn over 1 KiB on its host

`workspace_stall`

**How it showed.** After a send whose turn was too large, with a timer of the same actor due behind it, the host served no
turn or read of more than 1 KiB, for good.

**Cause.** An actor's claims on the small and the large workspace count against one holder. The failed send kept its large
claim until its answer was confirmed, so the timer did not fit in the small workspace, and waited for a release *there*. The
release came in the large one, and woke nobody. While a claim waits no other may grow, so none was ever released there again.

**Fix.** A holder now wakes its waiting claims whenever it shrinks, in whichever budget. And a claim that would not fit even in
an empty budget, because of its own holder, waits outside the line, so one actor's trouble refuses nobody else's work.

**Its kin.** We went through every user of `admission.Budget`. Only two wait; the others refuse. The second, the scan of timers,
looks at the number of timers under way, and that fell just *after* the release that woke it. With the budget three quarters
full and nothing else released, the scan could sleep on. It is now woken after the count falls. That race was found by reading,
is a few instructions wide, and has no test.

**Tests.** `TestBugWorkspaceStall`, `TestAClaimThatWaitsForItsOwnHolderHoldsUpNoOther`.

**Cost.** One more atomic load for each release, and 8 bytes an activation. Not measured.

**Attacked.** An independent reviewer read the wake-ups for lost signals, and found none. `TestBugWorkspaceStall` fails with the whole fix undone, but not without the holder's wake-up alone.
The other test does, so `make sabotage` now names that.
