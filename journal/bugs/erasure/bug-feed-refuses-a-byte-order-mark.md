# The feed and operators' routes refused a byte-order mark

`feed_refuses_a_byte_order_mark`.

**Who found it.** An independent tester.

**How it showed.** They answered 400 to a body that a Windows editor had saved.

**The cause.** Only sends and batches dropped the mark.

**The fix.** The two other places that decode JSON drop it too. It is not done as the body is read, since a restore's pages are binary.

**Test.** `TestByteOrderMarkChangesNoAnswer`.

**Cost.** None.
