# A redelivery got id_reused after a float was widened

**Who found it.** An independent tester, as `widened_float_says_id_reused`.

**How it showed.** Coordinates went from `float32` to `float64`. After the retention, the same body with its keys swapped was told to take a new id.

**The cause.** Any two types of number were held to give one digest, but a float rounds what it is sent.

**The fix.** That now holds only if the first was an integer, and the second is no float so large that it may have rounded one. A first attempt ruled out every float, and `TestRedeliveries` showed that to give up a sound proof. An added field with a default falls under [the rule for methods](bug-retyped-decimal-says-id-reused.md).

**Test.** `TestDigestsAreNotComparedAcrossAFloatThatRounds`.

**Cost.** Such a redelivery gets `id_unverified`, with the first answer.
