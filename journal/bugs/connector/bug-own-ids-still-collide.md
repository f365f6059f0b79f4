# Own ids were not given to every record

`own_ids_still_collide_by_a_carried_id` and `own_ids_count_an_old_letter_twice`. The second came with [own ids](bug-two-sources-give-one-actor-one-id.md).

**Who found it.** An independent tester.

**How it showed.** Two sources with `ids: own` led one actor to a letter of another topic, or to a message with `IDFrom`, and it applied only one. And a new source with own ids applied both a record and its letter of 79a1140c.

**The cause.** A `keelhaul-id` was used as it came, whoever had written it. An id from `IDFrom` cannot be changed, yet `ids: own` was taken to part such sources.

**The fix.** A `keelhaul-id` is used as it comes only by the source that the letter names. Two sources of one topic and type whose messages have the same `IDFrom` do not start, unless both have `ids: shared`.

**The cost.** That refusal also meets a pair of 79a1140c in which only one source has `id`. Both then need `ids: shared`.

**Tests.** `TestCarriedIDIsEachSourcesOwn` and `TestSourcesThatTakeOneIDFromTheBodyAreRefused`.

**Since.** `ids: own` is refused for a message with `IDFrom`, and an unnamed letter is not applied. See [336](../../decisions/336-sources-that-do-not-guess.md).
