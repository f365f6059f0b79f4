# The feed on the new engine

## The problem

A reader should stay under a second behind the full rate, and cost the main job at most a tenth. [The last figures](203-what-the-feed-costs.md) were from before lanes and the memtable.
We ran `bench/feed/run.sh` again: one core a node, and a fourth for the load and the reader, on a machine that was busy throughout. Equal runs differed by a fifth, and at times by more.

In two runs a reader cost 12% and 18% of 44,000 events a second, and was 1.4 and 1.7 s behind at worst. With states it fell 5 s behind in 10 s.

## What was tried

| Change | A lone reader of states, median behind | Otherwise |
| --- | --- | --- |
| None | 3.0, 2.9, 3.7 s; and 0.6 s in a run of only 27,600 events a second | Encoding is 3.5% of a node's profile, and pages 8.3% |
| Records written without reflection | 1.6, 2.8, 2.9 s | Encoding is 1.7%. In that one profile states took twice as long, so pages were 11.5% |
| That, and slices as long as a quarter of the wait for them | 2.4, 2.8, 2.6 s | |
| That first change, and 600 turns from each shard in place of 2,500 | 2.1, 2.4 s | |
| All three | 0.8, 2.0, 2.1 s | |

We had guessed that the host's slices of 2 ms starved the reader. But its pages are nearly full, and it gets about four a second: it has one under way, and decodes that on a saturated core before it asks for the next.
No variant kept up, so only the encoder stays, whose gain is too small to show in the rate here. The other two are the commit "Give a follower of the feed longer slices, and more shards a page", which is reverted.

## Where it stands

| Three runs | Events a second | Cost | Behind: p99, and worst |
| --- | --- | --- | --- |
| No feed | 44,623, 45,518, 43,058 | | |
| One reader | 41,364, 38,428, 39,437 | 7%, 16%, 8% | 0.6-0.9 s, 0.7-1.1 s |
| One, with states | 40,099, 37,401, 35,869 | 10%, 18%, 17% | 4.8-5.6 s, 4.9-5.7 s |
| Six parts, with states | 32,914, 31,833, 31,845 | 26%, 30%, 26% | 0.4-0.9 s, 0.7-1.2 s |

**Without states each goal is met in two runs of three. With states the goal for cost is missed,** and the lag is near its goal only with parts. Nodes of several cores were not measured.
The next steps are to show a page's states in one call of the application, and for a reader to ask for its next page as soon as it has the cursor.
