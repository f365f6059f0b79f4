# Messages behind a blocked one heard ErrUnknown, and lost their places

**Found by** an independent tester: `blocked_unknown_loses_its_place`.

**How it showed.** In Go, five such messages were overtaken by the actor's next.

**Cause.** Only a caller's time-out marked a message as kept. A blocked line gave the same error without the mark.

**Fix.** `call.fail` gives the error and sets the mark, for both. See [the decision](../../decisions/617-one-file-of-cases-of-doubt.md).

**Test.** `TestMessagesThatHearUnknownBehindABlockKeepTheirPlaces`. A case in the clients' common file did not show it: a proxy cannot time its 401 so finely.

**Cost.** Those messages keep their room until the line opens.
