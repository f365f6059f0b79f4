# A malformed filter was taken for none

`turns_drops_a_malformed_filter`.

**Who found it.** An independent tester.

**How it showed.** `GET /v1/turns?build=%BAD%` gave every turn, and other routes ignored such parameters too.

**The cause.** `URL.Query` drops the pairs that it cannot parse.

**The fix.** The gateway parses the query once for every route, and answers 400. Sends are left out, since they read none, and a webhook's sender may add anything.

**Test.** `TestRedoGuessesNothing`.

**Cost.** A query is parsed once more.
