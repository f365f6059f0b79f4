# Other people's JSON

## The problem

A trial as a freight company found that every carrier's webhook needed a proxy. Eleven of eleven sample events of a payment provider got 400, for a null. So did any field that a carrier added.
Senders cannot set `Idempotency-Key`, put a key in a path, or as a rule send a bearer token. An event that came before its shipment was refused for good.
And XML of half a limit was refused as mail, as a service's reply and by the Go client, although HTTP took it.

## Ignoring what is unknown

| Option | Verdict |
| --- | --- |
| Use plain `encoding/json` for such messages | It also lets through a field given twice, an array that is too long and a rounded integer. |
| A flag in the strict decoder | The library has by then put `"ID"` into the field `id`, and given null to unmarshalers that refuse it. And every message would meet the flag. |
| **Prune the body by the type, and then decode it strictly** | Chosen. Other messages run none of it, and what is left is mostly small enough for the direct decoder. |

Redeliveries needed nothing: they are compared by their decoded values, so a changed count of attempts is a duplicate.

`Convert` was the trap. Pruned by the present type alone, a body in the old form loses its amount and is applied as zero. So a member stays if any form knows it.
Providers often send an old name and a new one side by side. "Then the present type wins" was the first rule, and is wrong for `{"euros": 2, "note": "n"}`, where only the note is new. It wins only if none of its fields is missing.

## The id and the key

A client must know both before it sends, since order, doubts and routing hang on them. Letting the gateway replace a client's random id would have broken `after`.
So clients read the pointers from `GET /v1/webhooks/TYPE/MESSAGE`, and the gateway refuses an envelope that disagrees with its body. That also makes three implementations of the pointer safe: a difference between them is a 400, and never a second id.
The refusal waits for the host to look the id up, as for a retired message, so a retry from before the option was added gets its first answer.

## Not yet

It could have been a kind of handler failure. But clients retry those, and an early event would sit at the head of its line, before the message that it waits for. So it is final, and released clients get `invalid`, the one final code of theirs that leaves an id free.

A test with the released programs showed that the first two Go clients still retried until their time ran out: they send none of the headers by which we know our clients. They send only batches with a time-out, so those need `Keelhaul-Codes` too.

Being final was not enough. A rejection does not end a doubt, so after one lost answer the line would be blocked by a message that only its successor can cure. Released Python and TypeScript clients ask for a bar only after `handler_failed`.
So the host bars a numbered sender's copies at every "not yet". That costs a commit and a row, as a refusal does.

What is pipelined behind an early message waited out its time at the host, and held up its batch: 1 s for the Go client, and 5 s over HTTP. A node now remembers such ids for a second, and turns their chains back at once.

Mail and timers use the retries and the parking that failures have. To wake parked mail at its actor's next turn would be prompter than every five minutes, but every turn would have to look for it. That is not built.

## Limits

`encoding/json` writes `<` as six bytes, and limits were judged after that.

| Option | Verdict |
| --- | --- |
| Count without the escapes, and store with them | A message could be six times what its carriers have room for. |
| Unescape only what is over its limit | The 8 MiB of a turn would still count escapes. |
| `SetEscapeHTML(false)` | Calls' keys are made from these bytes, and it cannot be undone exactly: a field with the option `string` is escaped twice. |
| **Unescape the library's output, and escape again where a key is made** | Chosen. It is exact, since the library leaves none of the five characters plain. A property test holds that. |

The first version missed the direct writer, which calls the library for one string at a time. A test that sends a full megabyte as mail found it.
Python had the same fault with spaces: `json.dumps` made a list of digits half again as long.

## The cost to other messages

They meet a look into an empty map, and a check of their first bytes. The gateway's `BenchmarkBatchOf100` took a median of 232 µs before and 235 after, in twelve runs each on a busy machine (177 to 266, and 137 to 252), with the same 641 allocations. A request is 32 bytes larger.
