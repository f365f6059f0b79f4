# Which mechanisms are needed

Some mechanisms had been kept on an argument alone ([107](107-a-client-that-is-told.md), [108](108-mail-that-is-pulled.md)). The tests passed without them, but no test had
the load that they were made for. So we wrote that load for each, and ran it with and without. All is in virtual time but the handshakes, whose runs are in `bench/results/mechanisms.jsonl`.

## In the node

| Mechanism | The load | With | Without | So |
| --- | --- | --- | --- | --- |
| The router's circuit breaker | In a split, 500 reads a second for a stranded shard through a gateway of the smallest size, and 10 for a working one | All of the 10 are served | Some are not served, once the others have filled the gateway | Kept, with a test |
| The lobby's grace | 1,224 honest callers connect at once, 50 ms away. The lobby has 1,024 places | All are served | 200 lose their connections | Kept, with a test |
| A longer handshake in a slow crowd | `drill split --nodes 170 --hold 25s --load 1000` on eight cores, in turn on each of three machines | See below | | Kept |

| | Longer in a slow crowd | Always 1.2 s |
| --- | --- | --- |
| Handshakes that ran out of time | 982, 763, 410 | 7,349, 10,654, 12,190 |
| Whole again after the heal | 14.8, 15.8, 11.0 s | 18.1, 26.3, 19.3 s |
| Every shard had served after the heal | 30.4, 22.7, 19.3 s | 24.5, 31.9, 26.7 s |

Those machines were far too small on purpose: the p99 before the cut was 3 to 69 s, and every run missed the promise of 15 s. The last row is better on only two machines of three.
In four runs of `split-narrow` and `split-starved`, no handshake needed more than 1.2 s. So it matters only when a large cluster heals on starved processors.

## In the Go client

"The model" is `client/testdata/heal`, in which backlogs meet at one host.

| Habit | The load | With | Without | So |
| --- | --- | --- | --- | --- |
| No second message of an actor while its host is overloaded | 20 actors; half of the time a queue of 300 ms that refuses one request in five | A mean of 516 ms | 512 ms | **Deleted.** The host now [cuts that wait short](118-two-tests-made-strict-again.md). |
| A slow start after each refusal | The same, and the model | 573 ms, though 516 in another run; 41% goodput from far away | 520 ms; 43% | **Deleted.** A refusal still counts as a long wait. |
| Waiting for the host's probe before a breaker closes | 3,000 messages at a heal | 440 ms | 400 ms; 32 went by another node | **Deleted.** |
| Staying with a node that ignored one request but answers others | 2,000 messages; one request in 50 is lost | None went by another node | 120 did, until a probe's answer | **Deleted.** |
| A longer time-out for a far node | The round trip grows from 0.8 to 2 s | Answered in 2 s | Never | Kept |
| A longer one while nodes say that they are busy | An answer that is 1.6 s late | Awaited | Sent twice | Kept |
| 1,024 under way for an actor | 10 s of work for one actor | 10.0 s | 18.7 s | Kept |
| 64 connections to a node | 1,000 messages a second from 800 ms away | 64 connections, at worst 1.7 s | 331, and 1.1 s | Kept, at that price |
| Two requests for retries | Retries beside a stuck actor; and all shards failing | 16 ms; 6 connections at most | With one, 272 ms; with any number, 19 connections | Kept |
| 32 woken reads at a time | 1,000 reads at a heal | 107 connections, 162 ms | 988, and 152 ms | Kept |
| Four actors in a trial | 30 stuck actors and three sound ones, in a shard wrongly called stranded | 11.6 s | With one, 23.9 s | Kept |
| Two actors of a shard may pass the window | A window full of messages that hang | Under 5 ms | 651 ms | Kept |
| But not to an overloaded host | The model, with 300 clients | A wait of 268 ms, on one connection each | Up to 367 ms, on two | Kept |
| Lingering for 2 ms | 5,000 messages at once | At most 50 requests | 217 | Kept |
| And for as long as the host's queue | The model, with 20 clients | 97% goodput, 3 connections | 92%, and 10 | Kept. It costs one far client 7 points. |
| One eager request to a busy host, not four | The same | 97% | 92% | Kept |
| A least batch of 16 | 1,000 messages to busy nodes; the model, with 300 clients | At most 125 requests; 88% | 1,022; 80% | Kept |
| No new dial while four are connecting | 100 messages, slow handshakes | At most 15 handshakes | 100 | Kept |
| Pacing | The model, with five clients 800 ms away | 41%; 3,348 refused | 36%; 10,693 | Kept |
| Ending it at one prompt answer | After a failover that looked like distance | The next batch goes after 2 ms | After 345 ms | Kept |
| A slow start after a heal | 20 s of backlog for a slow host | Drains in order | A message is not answered in ten minutes | Kept |

One was not put to the test: trials are rarer when more than 40 shards are stranded. The stand-in cluster has eight. By arithmetic, 1,700 stranded shards would be tried 280 times a second by each client, and now are 7 times.
