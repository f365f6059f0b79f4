# A message over a limit held up its actor for good

`oversized_send_stops_its_actor`.

**Who found it.** One of our testers.

**How it showed.** From Python or TypeScript, a 3 MB body on a slow link or a 30 kB id ended in `Unknown`, and every later send to that actor failed.

**The cause.** The node's refusal never arrived in a form that ends the matter, so the message stayed in doubt.

**The fix.** Both clients check the sizes before sending, as the Go client does, and raise the `Problem` that a node would give.

**Test.** "a message over a limit is refused before it can be in doubt", in both suites.

**Cost.** The limits are now written in each client too.
