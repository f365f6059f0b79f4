# Behind a load balancer, the Go client starved on its turns at handshakes

Fixed, for a balancer and for [three more ways to connect](#three-more-ways). It came with [the fix for handshakes that fed an overload](bug-overload-outlasts-heal.md), 9ecf8fe, and cost time but no answer.

**How it showed.** A client that could reach only a balancer sent 200 messages a second for 30 s over TLS, in memory, beginning with no connection.
The figures are the longest wait. The balancer was 200 ms away, and as far again from its node.

| | Before 9ecf8fe | With it | With the fix's first form |
| --- | --- | --- | --- |
| 64 hosts, nothing wrong | 0.9 s | 7.5 s | 1.3 s |
| 256 hosts, nothing wrong | 0.9 s | 18 s | 1.3 s |
| 256 hosts, every third handshake hangs | 1.3 s | 40 s | 1.7 s |
| 3 hosts, a connection is closed after each answer | 1.4 s | 154 s | 2.8 s |
| The same, with an outage of 7 s | 16 s | 166 s | 12 s |

The first four figures of the last column are with only the first of the two changes.

**Causes.**

1. There is a sender for each host, but the turn was the node's, and a balancer is one node. The batches of all senders timed out in its queue, and their retries kept that long.
2. A sender starts no batch while one has no connection, and pacing cut each batch to 16 after an outage. If every batch needed a handshake, that let 16 messages through for each, too few for the window ever to grow.

**Fix.** At first both changes applied only to a seed that the routes do not name, which is how a balancer looks.

1. Each sender's first attempts take their own turns there, and so do its retries (`lane` in [dial.go](../../../client/dial.go)). `TestBugAllSendersQueueForABalancersHandshakes`
2. The time that messages waited for a connection counts towards their pace, so they leave together, as far as the window allows. `TestBugEachHandshakeLetsOnlyAFewThrough`

**Cost.** A client behind a balancer may have two handshakes under way for each host, where it had one in all. Such clients were not tried on overwhelmed cores.

**Tried, and dropped.** The first form applied both changes to every node. That gave back much of what 9ecf8fe had won: in four pairs of runs of `overload_outlasts_heal.sh`,
the larger side had served after 20, 59, 39 and 26 s, against 10, 12, 10 and 11 s beside them. We did not find out which change did it. Two handshakes at once for retries gained nothing.

## Three more ways

Someone who did not write the fix ran the three cases that it had left. All were real, and came with 9ecf8fe. The client was as above, for 15 s, and the routes named its seed. Each figure is of one run.

| | 4c12670 | f0566ba | Now |
| --- | --- | --- | --- |
| It reaches one node of 64 | 1.0 s | 7.8 s | 1.3 s |
| It reaches one of 256 | 0.9 s | 17 s | 1.3 s |
| A proxy closes each connection | 1.4 s | 25 s | 1.9 s |
| The same, with an outage of 2 s | 8.9 s | 15 s | 4.0 s |
| Its `Config.Transport` keeps no connections | 1.4 s | 8.2 s | 1.4 s |
| The same, with an outage of 2 s | 9.3 s | 83 s | 9.6 s |

**Fix.** A batch is now also treated as if it went by a balancer in these cases:

- It goes by a seed, and no batch has ever gone straight to its host. `TestBugAllSendersQueueAtTheOnlyNodeInReach`
- The node's latest good answer said that it closed the connection. `TestBugAProxyThatClosesStarvesItsClient`
- The transport is the caller's. `TestBugATransportThatKeepsNoConnectionsStarves`

**Cost.** Until a client has reached a host, that host's batches take their own turns at a seed. A client that has the built-in transport, and has reached every host directly, behaves as it did at f0566ba.
`overload_outlasts_heal.sh` was not run with this change.

## The last two

A third reader ran the two cases that this had left. Both were real, and worse than at 4401034. The client was as above, and the figures are of one run unless they give a range.

| | 4401034 | fa07731 | Now |
| --- | --- | --- | --- |
| It has reached 64 hosts, and then only its seed; dials are refused | 1.6 s | 8.2 s | 1.7 s |
| 256 hosts | 2.0 s | 17 s | 2.5 s |
| 256 hosts, and dials get no answer | 7.7 s | 23 s | 8.6 s |
| 32 hosts, and dials get no answer | 4.2 s | 7.9 s | 7.4 s |
| A proxy closes each connection without saying so, for 30 s | 3.1 s | 142 s | 4 to 23 s in 150 runs, 7 s in the median |

**Fix.** A batch is also treated as a balancer's in these cases:

- It goes by a seed, and most nodes, 32 at least, have failed their latest probe. `TestBugSendersOfLostHostsQueueAtTheSeed`
- Four batches have been answered since any connection to that node last gave a second answer. `TestBugAProxyThatClosesInSilenceStarvesItsClient`

`net/http`'s own word on reuse would not do for the second: it calls a connection reused that was only dialled for another request, and waits stayed over 100 s.

**Cost.** In one run of `overload_outlasts_heal.sh` the second rule took 15 batches of 32,503, and the drill met its limits. Its 16 nodes are too few for the first rule, which was not tried on overwhelmed cores.

**What is left.** With fewer hosts lost, their senders still share a queue, for up to 8 s. Behind a proxy that closes in silence, a batch that is handed a closed connection fails and is sent again, so
waits are longer than at 4401034, but no longer grow with the stream. Neither breaks a promise: the first is within the 15 s, and the client promises only to get through a path that drops its requests.
To stop keeping connections to such a node should cure the second. We did not build it, since a mistake would then cost an overloaded node a handshake for each batch.

**Attacked,** by someone else. Waits of over 20 s behind a silent proxy are a bug, whatever is promised: it is listed as [`silent_proxy_delays_sends`](bug-silent-proxy-delays-sends.md), with an attempt at it.
The new tests are far from their limits, with `-cpu` 1 and 4 on busy cores. The silent proxy's had at most 22 s of its 60 in 304 runs, and the lost hosts' at most 2.0 s of its 5 in 77.

We also ran the drill of `overload_outlasts_heal.sh` in four pairs, side by side on two cores each, with these last two rules and without. Every shard had served 13, 58, 27 and 38 s after the heal with them, and 8, 27, 25 and 22 s without.
So **it was slower with them in each pair**, though within that drill's usual spread. Three more runs with them took 29, 18 and 33 s. In the last two the second rule took 17 of 21,791 batches and 25 of 13,070, which seems too few to be the cause.
We kept the rules, and have not shown that they cost nothing there. No run gave a wrong answer to the load. Two with the rules reported `minority`, as [others of this drill have](bug-overload-outlasts-heal.md) when their cuts came late; we did not date these cuts.

**Six more pairs** were run in the same way, with seed 1, changing cores each time: 0957ed0, against the same with `client/` as before 916e0b4. A seventh was stopped as it began.
Each cell gives the seconds with the rules, and then without. `nft monitor`, on other cores, dated the cuts.

| Pair | Every shard had served after the heal | The larger side had served | The cut was late by | The smaller side refused work from, by the drill's time |
| --- | --- | --- | --- | --- |
| 1 | 67.2, 33.0 | 95.6, 15.9 | not dated | 5.09, 4.07 |
| 2 | 30.2, 36.2 | 54.8, 64.4 | 1.69, 0.10 | 5.64, 3.98 |
| 3 | 14.4, 18.6 | 20.9, 47.4 | 0.04, 0.06 | 3.97, 4.03 |
| 4 | 10.4, 16.8 | 16.8, 15.1 | 0.77, 0.08 | 4.74, 3.99 |
| 5 | 11.6, 9.9 | 32.6, 23.5 | 0.06, 0.04 | 3.92, 3.91 |
| 6 | 60.1, 64.8 | 87.4, 39.8 | 0.05, 1.15 | 3.99, 5.06 |

After the heal it was faster with the rules in four of these six. Over all ten pairs it was slower in six, with a median of 29 s against 24. The larger side was slower with them in four of six.
That is what chance might give, but runs that range from 8 to 67 s cannot rule out a moderate cost. No run gave a wrong answer to the load. Three with the rules and five without violated `resumption`, which is [the open bug](bug-overload-outlasts-heal.md).

**One run reported `minority`, and its cut was late.** In pair 2, with the rules, two turns came 5.16 and 5.18 s after the noted time, and so 3.5 s after the cut. In all ten dated runs the whole smaller side refused work within 4.0 s of the true cut.
In pair 1, with the rules, the drill noted an answer from that side at 6.1 s, though `minority` held. Its nodes refused work from 5.1 to 5.2 s, as after a cut that is a second late, but that cut was not dated. Nor can the two earlier reports be.
