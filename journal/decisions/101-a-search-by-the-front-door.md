# A search by the front door

Several ways were known in which one message could stop a cluster. A reviewer who had written none of the code then looked for
others: anything by which a client, or an ordinary bug in a handler, loses data, gets a wrong answer or stops somebody else.
The reviewer read `express`, `gateway`, `router`, `host`, `journal`, `backup`, `actor` and `app`, and those parts of replication,
the transport, the console, the command line and the clients that carry users' bytes. Each fix below has a test that failed first.
Most are in `test/misuse`, on three whole nodes under virtual time. Real times on this page are from a busy machine.

## What was mended

| What happened | Why | Now |
| --- | --- | --- |
| A payment of 500,000 cents got 200, `duplicate`, and was never applied. Somebody had sent 1 cent under its id, so the answer should have been 409. | A body was known by its XXH64, which can be run backwards. A script found the `note` that matched in about 2 s. | SHA-256, cut to the same 64 bits. |
| Of two parked timers, one was never listed and never fired. | The row of a parked message was named by XXH64 too, and a client chose the timers' names. The second row replaced the first. | The same. |
| No other timer of a shard fired, while 800 actors of one slice each set their timer again a second after 1970, then two, and so on. | The scan reads a slice page by page, and each firing put a new row just ahead of it. | A scan passes over rows that are younger than itself. The bystanders wait 0.4 s. |
| 50 timers of one actor, whose handler overran, were still not parked after 20 minutes. | Failures were forgotten after a minute without one, and each timer waited longer than that for its next try. | They are forgotten when the journal says that the message is gone. |
| A timer for `time.Unix(math.MaxInt64, 0)` fired at once. | That overflows inside `time.Time`, so `After` put it in the past. | Unix seconds are compared. |
| One step of the sweep read up to 1,000 replies of up to 8 MiB each, while the shard's turns waited. The test shows it with 12 MiB. | It counted rows. | It also stops at 4 MiB. |
| Control codes from a client reached the operator's terminal, in states, bodies, replies and errors. | Only keys and reasons were escaped. | All are. |

Our tests missed these because they choose inputs at random or by habit. Chance never finds a collision of 64 bits, nor 800 keys
in one slice. And the tests of parking had one overrunning message to an actor.

### The choices

**The hash.** SHA-256 of a 100-byte message takes 165 ns against 47 ns, of some 100 µs for a send; of 1 MiB, 0.75 ms against 0.09 ms
(medians of three). We did not build the alternatives. Comparing the bodies themselves would keep each for as long as its id, which for `KeepID`
is for ever. A keyed fast hash needs a secret that all replicas and backups share. With 64 bits, matching somebody else's
message takes 2^64 tries. Making two of one's own match takes 2^32, and can cost only one of those two.

**The scan.** Each row of an agenda now carries the shard's age when it was made, about five bytes. Two other ways were rejected unbuilt. A snapshot of
the store for each scan changes no format, but a scan can wait on a slow actor for days, and would pin the disk meanwhile. Filing a
timer that is set in the past under the present is simpler still, but a host whose clock is a month ahead would then make timers a month late.

## What is not mended

**Mail that multiplies.** One message starts a handler that sends two more, for ever. Every 10 s or so, 16 actors of another type were each asked to send
themselves mail and set a timer. One real node with two processors, four shards and `--memory` of 768 MiB; one run of 40 s each.

| Each turn | The others' sends | Their mail | Their timers | Resident memory |
| --- | --- | --- | --- | --- |
| Sends one message to itself | All taken | 2 ms | 2 ms | 112 MiB |
| Sends two to itself | All taken | 7 ms | 7 ms | 373 MiB |
| Sets two timers, due now | All taken | 8 ms | 8 ms | 358 MiB |
| Sends two, among 50 actors | 31 of 32 taken | 9.2 s | 5.9 s | 986 MiB |
| Sends two, to new actors | All taken | 18 s, then 35 s, then not in time to be seen | 0.7 s | 2,345 MiB, and growing |
| Sends two of 200 KiB, among 500 actors | **None taken** | | | 3,542 MiB |

The last was the same after the node was killed and started again. The relay keeps every waiting pair of sender and receiver in memory, in one queue. And at a host, mail outranks clients, so endless mail leaves them nothing.
No constant cures that. It needs a relay that leaves its backlog on the disk, shares for each actor type in the relay and in admission, and some way to
stop a sender before the disk is full. [Guarantees](../../docs/guarantees.md) now states the limit.

**One client can hold a node's budget.** Both cases were shown on a whole node, and both are bounded by the five minutes that a request may last, though the client can then begin again.

- Batches padded with spaces, each with one send that waits for a predecessor that never comes, keep the gateway's memory claimed. Everybody else gets 429.
- 64 messages of 1 MiB for one slow actor take all that its host admits. Mail has a separate budget for long mailboxes ([48](48-slow-actors.md)), and clients have none.

**From reading only.** Parked messages are retried 64 at a time, so many that overrun keep their own actor's clients waiting at each
retry. And an actor whose key has a NUL cannot be named on a command line, so its parked message must be skipped through the API.

## What was dismissed

| Suspicion | By |
| --- | --- |
| Keys, ids, timers' names or items' keys that are prefixes of each other, or hold NUL, `/`, `%2F` or the last code point, get mixed up; `End` takes a neighbour's rows. | `TestOddNamesAreNeverTakenForEachOther`, with every pair of 32 such names. |
| A made-up cursor is taken for a corrupt row, and fails the disk. | The same test, with 300 of them on four routes. |
| A request, a batch, an entry, a key or a backup's file crashes its decoder. | The eight fuzzers of those packages, 15 s each. That is a light test. |
| A recursive type overflows the stack for whoever asks for `/openapi.json`. | Tried on a node, with recursive structs, slices and maps. |
| A reason that is not UTF-8 makes its row undecodable. | Reading: the generated decoders do not check strings. |
| A forged collision in the filters of ids lets a repeat through. | Reading: a false match costs one read. A replica's cache of heads has 128 bits and secret seeds. |
| Positions, limits, time-outs or `Last-Event-ID` overflow. | Reading: each is parsed to 63 bits, and clamped before it is multiplied. |
| `express` reads a request otherwise than `net/http` would; duplicate JSON members give two readings. | Reading, and its fuzzer. A batch is parsed once, and a body's bytes are its identity. |
| A cycle of `After` holds an actor. | Reading: each waits outside the mailbox, until its time-out. |
| The sweep deletes a `KeepID` id; `End` loses a sequel; a parked answer and its time-out both run. | Reading. |
| Users' bytes reach a metric's label, the console's HTML, or the framing of a watch. | Reading: labels are codes and registered names, the console makes only text nodes, and an event is one line of compact JSON. |

Large replies to a batch, and states or histories too large for a frame between nodes, were suspected too. The [limits on sizes](../../docs/guarantees.md#size-limits) had come to cover them.
