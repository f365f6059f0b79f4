# Actors in TypeScript

**This is not landed, and only its author has tried it.**

## The problem

[Python's workers](430-actors-in-python.md) left TypeScript out. The protocol needed no change. The risk is [the second decoder](431-two-decoders.md):
zod drops unknown keys, may change what it parses, and JavaScript rounds integers beyond 2⁵³.

## The choice

**zod only judges a value. Nothing that it returns is kept.** One walk over a zod schema (`forms.ts`) makes its JSON Schema, a reader and a writer, and refuses whatever it does not list.

| Option | Verdict |
| --- | --- |
| Any Standard Schema, with its own JSON Schema and parser, as the study proposed | Not built. A JSON Schema does not show a `.trim()` or a `.catch()`, and the parser drops keys. I saw zod's record drop `__proto__` |
| Read back and compare, as Python does | Not built. It costs a second parse, and says only that something differs. The writer names the field |
| The walk | Chosen. It is tied to zod 4's definitions, and to one unpublished property, which tells a default that a function makes |

- `z.int()` fails on an integer beyond 2⁵³, and `z.int64()` is a `bigint`. They have one stored type, so a release can widen a field.
- `z.date()` is refused, since it would lose an offset and microseconds. So is `.optional()`, since JSON has one kind of nothing.
- A record has no prototype, and is sorted as it is read. A chained step reads its state from text again.
- A `World` reaches the node by named pipes, since a read of a collection must block.
- Node.js cannot see that a pipe has closed without reading it. So a thread takes over the next byte's read during a slow turn, and ends a worker whose node has gone.

## What works, as I saw it

All ran on one core of a busy machine, with Node.js 20.20 and zod 4.7.4.

| Trial | Result |
| --- | --- |
| Nine shared cases, `clients/testdata/actor_cases.json`: turns, bodies, values, timers, questions, calls, collections, indexes and migrations | They pass in both languages |
| 26 schemas that must not start, and 15 values that must not be saved | Each is refused, with its reason |
| 2,000 generated schemas, through a state, an item, a timer and a reply | No value changed. The suite runs 100 |
| Python's tests on real nodes, now for both: mail, questions and calls to and from Go; a worker that exits, hangs, leaks or throws; flaws at the start | They pass, with the same limits |
| Parcelwise under `keelhaul bench`, at 1,000 a second: 8,000 events on Zipf keys, and 6,000 on one | None wrong. It says nothing of speed |
| `lab chaos --nodes 3 --rate 40`: seed 538 with 12 faults, and seed 539 with 41 | The first held. The second failed, and held after the fix below |
| One cluster's data from TypeScript's Parcelwise to Python's and back, with a total of 2⁵³ + 3 | Exact |
| The manual's tutorial, from `npm pack`, outside the checkout | Its test passes, and `dev` takes a new field |
| Six safeguards of `forms.ts`, broken by hand | Tests caught five. The sixth, sorting, has a test now |

## What failed

- **Seed 539 had 7 of 452 debits with another debit's answer.** Parcelwise's provider used `fetch`, which uses a connection again, and the test's payment service sometimes answers twice.
  Go's provider has a comment on just that. Each attempt now has its own connection, and the same seed held, in one run. The library was not changed. Users will reach for `fetch` too, so the manual should warn them.
- I took two calls of a default's function that agree for a constant. Today's date passes that.
- Go's Parcelwise refused the data of a cluster that had run TypeScript's and Python's: `demurrage_day`'s `deadline` is a string there, and a time in Go.

## What is left

1. A trial by somebody else, and a review.
2. Generated *releases*: `test/pairs` has no zod. The generated test here changes no schema, and has no rollback.
3. Speed. Nothing is measured against Restate or Go, and `bench/peers` lacks TypeScript.
4. The 0.5 s that a failure may cost others is not measured. Workers cannot fork, so expect [432's left column](432-a-worker-that-fails.md) in a burst.
5. Sabotages. There are none, and no test has been seen to fail without the watchdog.
6. The npm package does not carry `keelhaul-node`. The tutorial is not in `test/tutorial`, and CI only compiles Parcelwise. Its bookings ran once by hand, and under chaos; demurrage never did.
7. The README, the changelog, the client's page, the protocol's page and several flags' help still name only Python.
8. Not tried: macOS, another Node.js or zod, `zod/mini`, bundlers, `dev app.ts`, which needs a Node.js that strips types, and `erase`, `cancelCall`, feeds, parking and a `World`'s `history`, `timers` and `items`.
9. Known gaps:
   - A provider in an endless loop outlives a node that is killed. The watchdog covers only turns.
   - A release's digest has the main file and the functions' own text, and not the modules that those call.
   - A fraction in `z.unknown()` is rounded to a float, in silence.
   - The types show members that are only for the library, such as `t.effects`.
