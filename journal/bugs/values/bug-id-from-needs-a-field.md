# IDFrom needed a field after all, and the import hid the id

`id_from_needs_a_field`. Fixed.

**Who found it.** An independent tester.

**How it showed.** A strict message with `IDFrom` and no field for it took no webhook. An import under another `--id` applied its events again.

**The cause.** The decoder knew nothing of the pointers, and the import took the id out before a node could compare it.

**The fix.** A handler is not shown the id or the key unless a form of its message has a field for them. The import holds each line against the declaration itself, with the function that nodes use.

**Test.** `TestAnIDWithoutAFieldCountsOnceByEveryDoor`.

**Cost.** One more pass over the bodies of such messages.
