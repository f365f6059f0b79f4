# An event was refused for half an emoji that nothing reads

`ignored_field_gets_an_event_refused`.

**Who found it.** An independent tester.

**How it showed.** A sender cut a text within an emoji, in a field that `IgnoreUnknown` passes over. Its payment got 400 at every delivery.

**The cause.** The gateway judged all of a body's text, before anything was passed over.

**The fix.** For such a message the gateway replaces half a pair by U+FFFD, in texts that no form of the message reads and that are not its id or key. Anywhere else it is still refused. To keep the escape would have given older hosts, and every reader of the history, a body that is not Unicode.
`import` of JSON Lines had a check of its own. It now leaves a body's escapes to the node, and still refuses half a pair in a key or an id.

**Test.** `TestHalfAnEmojiIsRefusedOnlyWhereItIsRead` and `TestHalfAnEmojiInABodyIsLeftToTheNode`.

**Cost.** The history has U+FFFD there. In a deploy that adds that very field, so may a new host that gets the event through an old node.
