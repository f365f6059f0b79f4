# The console in a stranger's hands

> This entry came from the snapshot `a5e2b22b` ([315](315-where-version-12-starts.md)). Its changes to the console did not come over as such. Some of the faults were fixed anew.

## The problem

A trial of the product, and one of the console in Chromium, left two lists of small faults. We tried them again on running clusters.

## The trial's nine

| Fault | Now |
| --- | --- |
| `doctor` missed a failing call in 8 runs of 10 | Mended earlier: 10 of 10 name it |
| A rollback's waiting actors passed `status --check` | Mended earlier: it fails, and names an actor and the field |
| Reordered raw JSON got 409 | Mended earlier: a duplicate |
| `RepeatTimer` hid missed beats | Mended earlier: 226.50 for three beats of 75.50, by `Beats` |
| A client's own retries counted as duplicates | Mended earlier: 0 in an import of 30,000, though we forced no retries |
| The command showed no timers; `recover`'s example had `http://` | Both mended earlier |
| A team's token got an empty console | It lists and opens the actors that it may read |
| A decimal was "Any JSON value"; one reason widened all of `history` | A number or a string, which `import` fills from CSV with every digit; the reason is in the last cell |

For the limited token we considered a route that says what a token may do. The console instead takes the types from `/openapi.json`, and asks for one actor of each:
a request a type, once, and no new API. For decimals we considered marshalling a zero value to see its form. That runs users' code outside the quarantine, and
is a guess, so the one common library is named and other such types give their Go names.

## The console

- **Redraws took the focus and lost clicks.** We could restore the focus after each redraw, or patch rows in place. Under both, a hot actor's row still moves from under the pointer.
  So a panel pauses while it has a selection, a pressed button, the keyboard's focus or an open row, and its title says so.
- **Refusals counted as throughput.** With 10 of 18 nodes killed it now shows 0 sends, no latency and 2,114 unavailable a second. While some sends succeed, the latency still includes the refusals.
- **A frozen node stayed "Healthy" for 9 s.** It took 3.2 s in one run. A shorter time-out would have left a slow link with no picture at all, so the request goes on and only the verdict changes.
- A mistyped key says that there is no such actor, and leads to keys that begin so. A search is in the address, and so survives going back.
- Parked messages appear in an open list and on their actors' pages. Events survive a reload. Rows wrap at a phone's width.
- Looking at the pictures found two more: "not ready" pushed a node's name off its tile, and a phone's header took four lines.

Not done: a turn does not link to the mail that it sent. The history does not record that, and the stored form is sealed.

docs/console.png is of 27 processes on four cores of a shared machine, at 1,000 sends a second. It is no measurement.
