# A webhook's copy began again without a reset

`webhook_copy_begins_again_without_reset`.

**Who found it.** An independent tester.

**How it showed.** A receiver failed within the first page, and kept 20 actors that were erased meanwhile.

**The cause.** No cursor leads to a copy's first page, so the next run began another copy, later in the feed.

**The fix.** That page is saved before it is posted, and posted again as it was. Its file is then emptied, and shows that the part has begun, so a lost cursor stops the sink too.

**Test.** `TestWebhookGetsNoSecondCopyWithoutAReset`, and the tester's script on real processes.

**Cost.** The cursors' folder holds one page of states until the receiver has taken it.
