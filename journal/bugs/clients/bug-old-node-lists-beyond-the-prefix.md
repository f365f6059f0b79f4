# On an older node, a listing by prefix gave every actor

`old_node_lists_beyond_the_prefix`.

**Who found it.** An independent tester.

**How it showed.** All three clients listed 15 shipments, of which 5 had the prefix.

**The cause.** Those nodes pass over the parameter, and no client looked at the keys.

**The fix.** The clients, `keelhaul list` and `send-all` leave out the keys that lack the prefix.

**Test.** `TestListingKeepsToItsPrefixOnANodeThatIgnoresIt`, and a case each in `clients/python/tests/test_calls.py` and `clients/typescript/test/calls.test.ts`.

**Cost.** None.
