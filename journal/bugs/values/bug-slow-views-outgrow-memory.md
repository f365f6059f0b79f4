# Slow reads of binary states can all overdraw the workspace at once

`slow_views_outgrow_memory`. **Open.** It is what [`binary_views_outgrow_memory`](bug-binary-views-outgrow-memory.md) left. It breaks P82, and gives no wrong answer.

**How it shows.** In `TestBugSlowViewsOutgrowMemory` a host has seen one small view of a type. Then come 40 reads whose JSON is 2 MiB and takes a second to make. All 40 make it at once, which by the host's
own reckoning needs 320 MiB of a workspace of 64. The test counts the views; no node's resident memory was measured.

**Cause.** A view's size is known only once it is made. A read waits at most 250 ms for the few ahead of it, and then goes by the earlier, small views.

**Why it is not fixed.** With a longer wait, a few views that hang would hold up all reads of their type, which P24 and P71 forbid. Until it ends, a slow view looks like one that hangs.

**Tried, and not kept.** A read that gets no place in 250 ms had to reserve for a large view, and waited on if there was no room. We built it twice: reserving for the largest answer, and for 2 MiB.
Both make the test pass. But slow views that are tiny then hold that room. We started some that take 4 s to make two bytes, and 300 ms later read a healthy actor of the same type (one run each, on a simulated clock):

| A read without a place reserves | Slow views | Workspace held, of 64 MiB | The healthy read took |
|---|---|---|---|
| as today | 8, 12 or 40 | 0 | 250 ms |
| for the largest answer | 8 or 40 | 36 MiB | 1.7 s |
| for 2 MiB | 8 | 24 MiB | 250 ms |
| for 2 MiB | 12 or 40 | 48 MiB | 1.7 s |

The healthy read waited until the slow ones overran. The 48 MiB are all the room there is for large work, which other types' turns need too. So a dozen slow views break P24 and P71, where the bug needs views that are both slow and suddenly large.
And 2 MiB only suits the test, since a view may be 48 MiB.

**Meanwhile.** Keep a binary state's `MarshalJSON` fast, or raise `--memory`.
