# A cursor outlives its key prefixes

[A check from outside](../../decisions/289-new-features-from-outside.md) left this: `export` knew a token by its secret. If the token's prefixes were edited, it resumed, and called a part the whole.
Any reader of pages could meet the same, since only the feed's cursor said which keys it had passed over.

| Option | Verdict |
| --- | --- |
| The command compares the prefixes when it resumes | It misses an edit during a run, and helps no client. |
| Bind a cursor to the token | It misses the edit, and refuses a token that was only rotated. |
| **Bind it to a hash of the prefixes** | Chosen, for listings, states and indexes. With no prefixes a cursor is as before. |

An export's eight readers make up the places where they begin. To let those pass under any prefixes would leave a gap, once one part has ended and another has read nothing yet.
So a listing tells its `scope`, and the export binds all eight to it. That also replaces the hash of the secret in its saved place.

Watches and waiting reads of the feed were already judged again after each wait. Tests now widen and narrow a token under both.

The same check left `0` and `-0` as two ids of a webhook's event. `-0` now gets 400, as `7.0` does. To read it as `0` would need the same rule in each client that takes ids from bodies.
