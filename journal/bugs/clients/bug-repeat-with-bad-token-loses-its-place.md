# A repeat with a bad token lost its message's place

**Found by** an independent tester: `repeat_with_bad_token_loses_its_place`.

**How it showed.** In Python and TypeScript, "released" was applied before "held", whose caller had heard `Unknown` twice.

**Cause.** After any answer of a node, a message stayed only if one of its attempts was in doubt.

**Fix.** It also stays if a caller has heard `Unknown`, unless the code is among the verdicts on a message. The list is Go's.

**Test.** `TestCasesOfDoubt`, on all three clients: "and through a 401".

**Cost.** As in Go.
