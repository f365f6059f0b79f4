# A refusal costs milliseconds

## The problem

Saturated through the Go client, p99 was 1.9 s beside a p50 of 0.2. A few batches in a hundred are refused even while the client keeps to its window. `Retry-After` is in whole seconds, and jitter doubles it, so each of their messages rested for 1 to 2 s.

## Options

| Option | Why not |
| --- | --- |
| `Retry-After: 0`, or a fraction | Old clients and plain callers would come back at once, or fail to read it. |
| Clients ignore it, and use their own back-off from 10 ms | A thousand clients cannot know that they are a thousand. |
| A second header, `Keelhaul-Retry-Ms` | Chosen. |

Its rule is that of `Retry-After` without the rounding: a second, times the sends refused for each one served in the last second or two. It is counted by token, so that a flood does not lengthen a light caller's pause.
That is a feedback loop. If N sends are in excess at a node that serves S a second, and each returns after p seconds, then N/p are refused a second, and p settles at the root of N/S. So up to a second's excess, there are never more refusals than turns.

All three clients prefer the new header, and go by `Retry-After` without it. A watcher that is refused for want of room gets only `Retry-After`.

## What it gained

Three nodes and the load on four busy cores, one run each: p99 fell from 1,884 to 840 ms at about the same rate, with other changes landing between the two. Against its parent, on a starved machine, p99 was 983, 167 and 369 ms beside 155, 2,703 and 47, which shows little.

## What is left

A send whose predecessor was in a refused batch can still wait at the host for 250 ms, and its batch with it. That befell 12 sends of 380,000 in one run.
