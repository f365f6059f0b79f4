# A retry behind its own successors

## The problem

On nine machines at 150,000 events a second, sends waited up to 2.3 s for over a minute after a zone had returned. Reads took 0.4 s at most, and the nodes answered nearly every batch within 0.5 s. So the wait was in the Go client.

Three nodes' counters gave it away. In one sample each had refused 9 to 28 batches with 429, and two had then answered about a thousand sends with `predecessor_missing`.

## The cause

A refused batch has messages of busy actors, whose next messages are already in later batches. The host holds those until their predecessor comes, and with them the answer to their whole batch.
The refusal halves the client's window, and the held batches fill what is left. So the retry could not leave until its own successors had timed out, and they then did the same to theirs.

## The options

| Option | Verdict |
| --- | --- |
| Let all retries pass the window | An overloaded node would get a backlog back at once. |
| Answer a batch in parts | It would free the other actors' sends, but not the busy one's, and needs a new protocol. |
| **Let a retry pass only while later messages of its actor are in flight** | Chosen (`client/gap.go`). It still backs off, and each such retry frees more of the window than it takes. |

## What it gained

| Longest wait | Before | After |
| --- | --- | --- |
| Three batches refused after 250 ms, under virtual time | 0.8 to 2.7 s, in four runs | 0.27 s, in sixty |
| One of three real nodes paused at 28,000 a second, on three cores | 2.3 s, 2.2 s | 1.9 s, 1.6 s |
| That node's return | 0.3 s, 0.4 s | **2.2 s**, 0.4 s |

The rule helps a failover too, where successors reach the new host first. In the run with the slow return the nodes fell below the offered rate for two seconds; the machine was shared, and we did not find out why.
The run on nine machines has not been repeated.
