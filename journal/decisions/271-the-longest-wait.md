# The longest wait when a zone falls silent

## The problem

No event may wait over 2 s, and the longest took 1.8 to 2.4. We traced each request of the Go client, and each election:

1. Followers gave up on a silent leader after 1.5 s.
2. The client gave up on a request after 1.4 s, on each by itself. So one sent late hung on, and its actor's next messages waited for it.
3. The messages that had been in flight, which are the oldest, came back to the end of their shard's line. In a test, the first was the 2,070th to be taken.
4. A third of the load has piled up meanwhile, for actors that must be read from the disk.

## What we did

| Change | Its gain |
| --- | --- |
| A leader that was heard at every tick gets 1 s. That is as long past its next word as a quiet leader gets. | Elections after 1.05 s, not 1.55. Alone it gains little, since the client is still waiting. |
| The first timeout ends all requests to a node that has answered none. | In a test, the last answer comes within 1.6 s. Its request alone would hang until 2.7. |
| Those two, on nine nodes at 40,000 a second | **Nothing:** 1,991, 1,827 and 2,073 ms, against 2,736 (a noisy host), 1,868 and 1,851. Under load the window is full within 0.1 s, so no request is sent late. |
| A shard resumes with its oldest messages. | On three nodes, 1,655 to 1,876 ms in four runs, against 1,810 in one. That is within the noise. |
| A node that was answering, and lets the deadline of eight requests pass, is left after 1.1 s and twice its usual wait. | 1,384 to 1,409 ms in three runs on three and six nodes, at lower rates. |

All together, nine nodes at 70,000 a second had 1,704, 1,950 and 1,819 ms, against 2,048, 1,966 and 1,909 ([270](270-a-zones-return.md#all-together)).
**That meets the limit with little slack.** We think that the rest is the fourth item, but did not trace those runs. Nine machines whose survivors were saturated had 3.3 s.

## Not done

A shorter `AttemptTimeout` or patience for all would break far clients and quiet groups on slow links. To send to a second node after a few hundred milliseconds gains nothing, since no host exists until the election.
The cost of what we did is that a busy node which pauses for 1 to 1.5 s now loses its shards.
