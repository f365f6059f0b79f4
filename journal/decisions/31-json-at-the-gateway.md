# JSON at the gateway

**Problem.** Every event passes through the gateway's JSON. Parsing a batch of 100 customs fees and compacting
each body, two runs each on a shared machine:

| | µs a batch | allocations |
| --- | --- | --- |
| `encoding/json` | 327-357 | 616 |
| `go-json-experiment/json`, into structs | 120-138 | 309 |
| its `jsontext`, token by token | 104-114 | 515 |
| `go-faster/jx`, compacting with `jsontext` | 88-91 | 509 |
| `segmentio/encoding`, without compacting | 48-56 | 506 |

**Choice: `jsontext`, token by token.** It is three times as fast as `encoding/json`, and is the code that Go 1.27
has as `encoding/json/jsontext`, so the dependency will go away. The faster two would save 0.2 to 0.6 µs an event.
Speed aside, decoding into a struct is wrong in three ways:

- One entry of the wrong shape fails the whole batch, although sends must fail one by one.
- 16 MiB of `{},` becomes five million structs before anything counts them.
- `encoding/json` replaces bad UTF-8 with U+FFFD. Two different ids would become one, and the second message would be
  acknowledged as a duplicate.

A fuzzer holds the parser to what `encoding/json` makes of the same input.

**Bodies are normalised, not just compacted.** A retry is recognised by its bytes. Go's encoder writes `<` as
`\u003c`, even inside a raw message, so one body sent alone and again in a batch would have got 409. The gateway
removes needless escapes as well as spaces. It does not sort fields, since the history should show what was sent.

**Result** (`go test -bench . ./internal/gateway`, without the HTTP server or the cluster): a single send costs
2.0-2.3 µs and 11 allocations, and a send in a batch 1.4-2.0 µs and 7.
