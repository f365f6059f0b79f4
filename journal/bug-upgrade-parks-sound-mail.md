# An upgrade from version 3 could have sound mail parked

`upgrade_parks_sound_mail`. It came with [a fix](bug-recovery-mistakes-kept-mail.md), and was found by review. No sealed release had it, and it was not seen in a running cluster.

**How it showed.** In the middle of an upgrade a new host consumes a piece of mail. The shard then gets a host of version 3, which consumes one of the same kin and another shape,
such as that of a second use of an id with `ForgetID`. The relay repeats that piece to a new host, which took it for the mail of a kept turn, and rewound the count.
The piece itself is then dropped, rightly. But a count stays rewound, so all later mail of that sender that goes back to `ForgetID` would wait for an operator, though nothing was recovered.

**Cause.** Version 3 writes stubs that expire, and later versions keep theirs. A search finds the kept one first. So the kin's stub still named the first shape, after the old host had written that there were several.

**Fix.** A shape that differs proves nothing if the kin's stub is there both for good and to expire. The old host's stub lasts at least as long as that of the piece's number, without which no repeat is looked at.

**Tried.** To believe the stub that expires. The old host finds the kept one first too, so with a third piece it can write the first shape back.

**Test.** `TestBugUpgradeParksSoundMail`. It plays the old host by making stubs expire.

**Cost.** A few more look-ups, only for a repeat whose shape differs. Kept mail of such a kin is not told from lost mail by its shape, until the old stub has expired.
