# A lone call waits among calls that hang

`lone_call_waits_among_hung_ones`. **Open.** It is what [the fix for hung actors](../clients/bug-hung-actors-stop-a-clients-others.md) could not reach, and gives no wrong answer.

**Who found it.** A test.

**How it shows.** One client sends to 5,000 actors whose handler overruns, then to one sound actor, and then to 5,000 more that hang. On three real nodes the sound call runs out of its 30 s, in Go and in TypeScript.

**The cause.** While its calls fail, a client sends few. The sound one looks like the rest until it has been tried, and may stand anywhere among them. So to reach it soon, a client must send all of them soon, to a host that has answered none.

**What we tried.** Just that, in two clients, three runs each. Python has TypeScript's window, and was not run.

- In Go, each trial of an open breaker also took up to 500 lines that had never been tried.
- In TypeScript, the number of calls that a stuck window lets go doubled each time, up to 500.

| | The sound call | Calls that ended in doubt, of 10,000 | Another client's sound sends that failed, of some 300 |
| --- | --- | --- | --- |
| Go as it is | fails at 30 s | 4,044 to 4,064 | none |
| Go with the change | 7.6 to 7.7 s | 8,864 to 9,704 | none |
| TypeScript as it is | fails at 30 s | 365 to 453 | none |
| TypeScript with the change | 4 to 12 s | 7,971 to 8,936 | 16 to 55 |

**Why neither was kept.** TypeScript's made sound calls of other clients fail. Go's broke an ordinary case: after a heal, part of a backlog kept going by other nodes than its host, and `TestBacklogMovesToItsHostInOrderOnceThatIsKnown` failed in ten runs of ten.
And a client cannot tell hung actors from a host in trouble. So both would also send a whole backlog to such a host, and leave in doubt what now ends as "not applied".

**Test.** `TestBugLoneCallWaitsAmongHungOnes`, which is expected to fail.
