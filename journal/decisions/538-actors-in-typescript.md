# Actors in TypeScript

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

[590](590-what-javascript-loses-in-silence.md) has what a second look and a trial then found, and [591](591-workers-that-cannot-fork.md) failures and speed.

## The evidence

All ran on a busy machine, with Node.js 20.20 and zod 4.7.4. The tests of real workers and the tutorial also passed on Node.js 24.

| Trial | Result |
| --- | --- |
| Nine shared cases, `clients/testdata/actor_cases.json`: turns, bodies, values, timers, questions, calls, collections, indexes and migrations | They pass in both languages |
| 29 schemas that must not start, and 16 values that must not be saved | Each is refused, with its reason |
| 2,000 generated schemas, through a state, an item, a timer and a reply | No value changed. The suite runs 100 |
| Python's tests on real nodes, now for both: mail, questions and calls to and from Go; a worker that exits, hangs, leaks or throws; flaws at the start | They pass, with the same limits |
| 2,400 generated pairs of releases, each deployed, rolled back and rolled forward (`test/pairs/models.ts`) | None lost or misread a value. About a quarter were refused, and 22% of the readings waited. The suite runs 300 |
| `lab chaos --nodes 3 --rate 100 --seed 539 --clusters 2 --faults 80`: 82 faults, 63,332 messages and 2,039 calls | Every promise held |
| One cluster's data from TypeScript's Parcelwise to Python's and back, with a total of 2⁵³ + 3 | Exact |
| The tutorial, from a release's two npm files, outside the checkout | It passes, in `make release-check` |

## What failed

- **The first run of seed 539 had 7 of 452 debits with another debit's answer.** The test's payment service sometimes answers twice, and Parcelwise's provider used `fetch`, which uses a connection again.
  With no Keelhaul at all, against a server that answers every tenth request twice, `fetch` got 49 wrong answers of 500. With `Connection: close` it got 1, so that obvious cure is none. `node:http` with `agent: false` got 0, and Parcelwise uses that.
  The library cannot see a provider's connections, so the manual warns.
- I took two calls of a default's function that agree for a constant. Today's date passes that.
- Go's Parcelwise refused the data of a cluster that had run TypeScript's and Python's: `demurrage_day`'s `deadline` is a string there, and a time in Go.
  That stays. A worker's time is a string so that it comes back as it was written, and the Go program's stored type has been released. The gate refuses, so nothing is misread, and the manual says so.

## What is left

- Not tried: macOS, another zod and `zod/mini`.
- The simulator runs the node's side with a worker in Go. No TypeScript runs in it.
- The types show members that are only for the library, such as `t.effects`.
