# A query for a long text was retried until its time-out

`long_text_is_never_found`.

**Who found it.** An independent tester.

**How it showed.** `eq` with 8,000 Cyrillic letters got a bare 431, which counts as no answer.

**The cause.** The text went whole into the URL, and a node reads 16 KiB of headers.

**The fix.** Beyond 2,048 bytes the clients and the command send `eq_hashed`, which is the text as the index keeps it. Any other call whose URL passes 7 KiB gets `invalid` at once, where each client makes its requests.

**Test.** `TestLongTextIsSoughtInAShortURL`, `TestArgumentThatFitsNoURLIsRefusedAtOnce`, and their like in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** A node of an earlier release answers such a query with `invalid`.
