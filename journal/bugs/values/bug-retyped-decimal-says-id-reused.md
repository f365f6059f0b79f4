# A redelivery got id_reused after a decimal was retyped

**Who found it.** An independent tester, as `retyped_decimal_says_id_reused`.

**How it showed.** One release wrote "12.5" and the next "12.50". A true redelivery was told to take a new id.

**The cause.** Two digests under one schema were taken as comparable. A schema says nothing of a program's methods.

**The fix.** If a message has unmarshalers or words, another digest is proof only in the session that made the receipt. Otherwise the present program reads both bodies. Without the first, the answer is `id_unverified`.

**Test.** `TestRedeliveryIsNotJudgedByADigestThatOtherMethodsMade`.

**Cost.** A real reuse of such an id gets `id_unverified`, once the history has let go of the first body.
