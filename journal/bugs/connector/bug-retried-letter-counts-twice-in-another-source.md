# A retried dead letter counted twice in another source

`retried_letter_counts_twice_in_another_source`.

**Who found it.** An independent tester.

**How it showed.** Two sources read one topic, and only the first had `id`. One of its letters was put back, and the second applied the event again.

**The cause.** The second took the letter's `keelhaul-id`, which was not the id that it had given the original. Without that header it took the new place, with the same result.

**The fix.** A letter has `keelhaul-first-id`, the id that its original had by its place. The topic's other sources go by that.

**What is left.** A letter of 79a1140c lacks the header, and is read as before.

**Test.** `TestLetterThatIsPutBackCountsOnceInTheTopicsOtherSource`.

**Cost.** To leave out `keelhaul-id` asks again only the handler of the source that the letter names.
