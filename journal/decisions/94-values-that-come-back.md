# Acknowledging only what will be read back

## The problem

A state with a `MarshalJSON` and no `UnmarshalJSON` passed the start-up check, and three acknowledged charges of 900 read
back as 0. A linked list of 10,001 nodes was saved, because `encoding/json` writes any depth, and then blocked its actor,
because it reads only 10,000. Looking for more of the kind, we found invalid UTF-8 replaced without a word, an `int` in an `any`
returning as a `float64`, and a time in a zone like 1900's Amsterdam returning as another instant. A list deep enough
would overflow the stack inside the encoder, which no `recover` catches.

Our tests missed these because they checked that the *bytes* survive faults. The types in our test programs were all sound, and
the start-up check was written from a list of what `encoding/json` drops on the way out. Nothing looked at the way back.

## The options

The sure test is to decode what was just encoded, and compare. The question was whether every value must pay for that.
`go test ./internal/schema -run - -bench Turn -cpu 1` reads and writes a state, as a turn does. These are µs, the median and
range of five runs of 0.3 s, on 32 cores with a load of about 23 from other work. They include the checks on reading, of [95](95-changing-a-type.md).

| State | No checks, as before | Every check, always | The checks that the type calls for |
| --- | --- | --- | --- |
| Parcelwise's shipment | 2.5 (2.4-2.9) | 7.1 (7.1-8.2) | 1.2 (1.2-1.4) |
| A map of 100 of them | 261 (259-374) | 768 (730-1,201) | 141 (141-188) |
| 100 structs with a time and a float | 180 (153-246) | 437 (404-578) | 224 (214-344) |
| A small struct with its own marshaler | 2.5 (2.3-3.5) | 11.4 (9.3-13.0) | 11.2 (9.2-16.0) |

We chose the last column; the benchmark keeps the middle one alive. `internal/schema` analyses each type once:

- Only a type with an `any`, code of its own, or a pointer to something that can be nil makes the round trip. A property
  test checks that a struct of everything else could not have failed it. A binary form always makes it.
- Only a recursive type, or one with an `any` or a time, is walked before it is encoded. That walk is bounded in depth and in
  steps, so it also ends on a cycle, and on 60 nodes that share their children and would be 2^60 as JSON.
- Invalid UTF-8 costs a search of the output for U+FFFD. The value is walked only if that is there.

The limit on depth is 100, as for a client's body. A limit just under Go's 10,000 would be passed by the levels that
a page or a history adds, and other languages' decoders give up far sooner than Go's.

Such a value *fails* its turn and does not refuse it: the fault is in the code, and mail should still be there when that is mended.

`reflect.DeepEqual` would not do for the comparison. It tells an empty slice from nil, a time from the same time without its
monotonic reading, and one zero `big.Int` from another. Ours uses a type's own `Equal` or `Cmp`, but only if the type
encodes itself: on a plain struct such a method often compares just an id.

## A repeating timer

`RepeatTimer` stored its interval in whole milliseconds, rounded down. At three beats a second it gained a third of a
millisecond each beat, which is 0.6 s in ten minutes. Every test had used round intervals.

Rounding up would never be early, but would drift late just as fast. So the row now has the rest of the interval, and how far
the due time was rounded up, both in nanoseconds. Each beat is counted from the exact one before, and only then
rounded up. A timer with round numbers has the same row as before.
