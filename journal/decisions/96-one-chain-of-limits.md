# One chain of limits

**Problem.** A handler refused a message with a reason of 74 MB, one line for each of 340,000 faults in an import. The reason went into the
turn's entry, and the entry into the leader's log, but the transport takes no frame over 64 MiB. So neither it nor anything after it could commit.
The message was mail, which is delivered again after every restart, and the shard had stopped for good. A reason of 19 MB did commit. Then the
backup's client, which read 16 MiB of a page and dropped the rest in silence, failed on every backup.

Each layer had a limit, chosen where it was needed, and nothing related them. The limit on a turn was an estimate made from the handler's
output, and a refusal has no output.

**Why the tests missed it.** They went up to each limit that we had written down, and this was a size that nobody had. The simulator's and the
chaos runs' handlers refused in a few words. No test took the largest thing that one layer accepts through the layers after it.

**What else we found,** by following every field of an entry and a row to where it comes from, and every row to where it goes:

| What | Before | Now |
| --- | --- | --- |
| Names in a turn's output | Not counted. Replacing a timer with the longest name counted as 258 bytes and takes 1,238; mail to the longest address takes 842. So "8 MiB" could be 38. | Counted: 1,282 and 898. A test holds the count to the encoder. |
| Trims of delivered mail | Not counted towards their entry. | Spread over entries. |
| A panic's text | Sent whole to the gateway's node. Over 64 MiB, that broke the connection that all other sends share. | Every error's detail is cut. |
| A service's long refusal | An error, so the call was repeated for ever. | Cut, and a refusal. |
| A page of history | Measured as stored, though JSON can make a text six times longer. Even with reasons cut, a page of 24 MiB was 45.6 MB. | Measured as it is shown. |
| A binary state's JSON | Could be over a frame. | An error that says so, on every node. |
| A batch's replies | Up to 1,000 of 8 MiB, and the Go client reads 2 GB. | 48 MiB. The rest get 503, and have their replies when repeated. |
| A restored row | Anything up to 16 MiB, which with its neighbours no later backup could read. | No larger than a host could write. |
| The directory's whole table | Never checked. | A test: 16,384 shards and 20,480 disks with the longest names fit in an entry. |

Ids, keys, traces and nodes' names were bounded already.

**Options.** These differ in what they guarantee and not in a figure, so only the chosen one was built.

| Option | Against it |
| --- | --- |
| Cut the reason, and no more. | The next field that is added is unmeasured again. |
| Fail a turn whose reason is too long. | A handler that said no would give 500, and its mail would be parked. |
| Send large entries in pieces. | Every reader of a row would need the same, and memory would have no bound. |
| Judge only the encoded turn. | `actortest` has no journal, so a turn could pass a program's tests and fail in its cluster. |
| **Judge the encoded turn, behind a count that is never less.** | Two numbers, 8 and 12 MiB. The compiler keeps them apart. |

**Choice.** [`internal/limits`](../../internal/base/limits/limits.go) has every size, and does not compile unless each fits in what carries it.
A turn or an aside is first a `journal.Draft`, which is measured as it will be encoded and has changed nothing yet. If it is too large the
handler has failed, and the actor and the shard go on. Nothing that we know of gets that far; the check is for the field that someone adds next.

Behind that, replication refuses a command over 16 MiB. It also ends the lead, which begins again within 100 ms. Refusing alone would let
a later command commit after one that did not, and the journal's pipeline is written on the promise that none does.

**The cost.** `BenchmarkFullStore -shrink 128`, alternately on a busy machine, in µs of processor an event: 45.2, 45.0, 44.2 and 45.3 before;
44.5, 46.9, 43.5 and 44.1 after. That first version made two more allocations for each turn. One was a slip and is gone; the other is the draft.
A turn now holds fewer timers with long names, and an actor with more than 10,900 of those must cancel some before it can `End`.

**Left.** The table keeps a row for every disk that was ever retired. At the largest size above, that would outgrow an entry after some
thousands more, and only a forced recovery of the directory writes it whole. Replication would refuse it, and say so.
