# A topic's refill keeps an idle type that was removed

`topic_refill_keeps_an_idle_removed_type`.

**Who found it.** An independent tester.

**How it showed.** Release 79a1140c filled a topic, and this one ran the sink while no actor of one type took a turn. The type was taken away, and `refill` left its states in the topic.

**The cause.** `refill` knew [a removed type](bug-refill-keeps-a-removed-type.md) only by a record that names the sink, and an idle type gets none.

**The fix.** Each cursor has the header `types`. `refill` first replaces the cursors with records that keep only that, and deletes those last, so that one which is cut short forgets no type.

**Test.** `TestRefillOfATopicEmptiesAnIdleTypeThatTheLastReleaseWrote`.

**Cost.** A header on each cursor, and one more transaction in a refill.
