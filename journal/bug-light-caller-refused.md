# Beside a flood of large turns, a light caller gets 429

**Open.** It gives no wrong answer: a refused send is not applied, and says when to retry. It breaks P84.

## How it showed

In the audit's plan `flood-large`, one token floods nodes of 256 MiB with states and replies of 1 MiB, and another sends 50 fees a second.
At most one in a hundred of those may go unserved. [light_caller_refused.sh](../test/bugs/real/light_caller_refused.sh) plays that plan.
These are all the runs of [the check](155-the-promises-checked-after-the-fixes.md), with seed 1 and three cores each.

| Commit | Not served | The same, with another plan on the same cores |
| --- | --- | --- |
| `bcbf6e4` | 22 of 751, and 16 of 766 | 28 of 750 |
| The parent of `5cd4925`, which changed admission | 25 of 764 | 35 of 746, and one late answer |
| 4401034 | 10 of 780 | |

So `5cd4925` is not the cause. The fault is old, though the plan held at 4401034 in an earlier run. It may have grown since: one run cannot tell.

## Cause

Only partly known. In the first run, about four in five of the refusals were `admission.ErrWindow`, and the others `admission.ErrDisks`.
The router keeps a window for each host and caller (`internal/router/windows.go`), sizes it by the waits at the host, and refuses at once when it is full.
We suppose that the waits which the flood causes shrink the light caller's window too. That was not shown. No fix was tried.
