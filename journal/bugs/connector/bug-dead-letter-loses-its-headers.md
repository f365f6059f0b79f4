# A dead letter lost its producer's headers

`dead_letter_loses_its_headers`.

**Who found it.** An independent tester.

**How it showed.** With `key: {header: keelhaul-key}`, a dead letter had no key, and could not be retried.

**The cause.** Every header with the connector's prefix was dropped.

**The fix.** Only those that the connector writes are.

**Test.** `TestDeadLetterKeepsItsProducersHeaders`, and the tester's script on real processes.

**Cost.** None.
