# An upgrade from version 3 could have sound mail parked

`upgrade_parks_sound_mail`. It came with [a fix](bug-recovery-mistakes-kept-mail.md), and was found by review. No sealed release had it. It has since been [shown with real hosts of version 3](#attacked).

**How it showed.** In the middle of an upgrade a new host consumes a piece of mail. The shard then gets a host of version 3, which consumes one of the same kin and another shape,
such as that of a second use of an id with `ForgetID`. The relay repeats that piece to a new host, which took it for the mail of a kept turn, and rewound the count.
The piece itself is then dropped, rightly. But a count stays rewound, so all later mail of that sender that goes back to `ForgetID` would wait for an operator, though nothing was recovered.

**Cause.** Version 3 writes stubs that expire, and later versions keep theirs. A search finds the kept one first. So the kin's stub still named the first shape, after the old host had written that there were several.

**Fix.** A shape that differs proves nothing if the kin's stub is there both for good and to expire. The old host's stub lasts at least as long as that of the piece's number, without which no repeat is looked at.

**Tried.** To believe the stub that expires. The old host finds the kept one first too, so with a third piece it can write the first shape back.

**Test.** `TestBugUpgradeParksSoundMail`. It plays the old host by making stubs expire.

**Cost.** A few more look-ups, only for a repeat whose shape differs. Kept mail of such a kin is not told from lost mail by its shape, until the old stub has expired.

## Attacked

By someone who did not write the fix. **It broke once, narrowly.** The old host's stubs could expire between two of the look-ups for one repeat. The piece was then known,
its shape differed, and nothing seemed hidden, so the count was rewound as before. That needs a repeat that is as old as the retention. Now the piece's own stub is read again at the end: it expires with the others.
`TestBugStubsExpireUnderARepeat` lets them expire before each read in turn, and failed for three of those. It costs one more look-up, before a rewind.

| Attack | Result |
| --- | --- |
| Three real nodes: one of `8ebcda1`, one new, and one that starts as either. They are killed or stopped in turn for 75 s, and then all upgraded. Forty clients start chains of siblings whose shapes differ, with questions and late answers. Half have `ForgetID`. | Two runs, with 103 restarts and 11,654 sends: exact counts, nothing parked, and the version rose to 5. |
| The same without `hidesExpiring` | Five pieces were parked in one run, and 1,860 had not been applied at its end. So the fix is needed, and the attack reaches it. |
| The recorder's `upgrade` from `8ebcda1` (seed 531, and 533 with five nodes and a power cut), and from `4401034` (532) | Held. `4401034` speaks another wire version, so it never takes turns with a new host. |
| All 3,905 series of up to five steps: a piece of one of two shapes, taken by an old or a new host, or five days that pass. The old host is played as in the test. | No repeat was taken for other mail. |
| By a third reader, of that last look-up: every series of up to four such steps, with 3, 6 or 14 days passing before each read in turn, for a repeat of each piece | No repeat was taken for other mail. |
