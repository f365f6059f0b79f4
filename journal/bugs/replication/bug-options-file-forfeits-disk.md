# One bit in a file with no data made a whole disk unreadable

`options_file_forfeits_disk`

**How it showed.** With one bit of Pebble's `OPTIONS` file flipped, the disk was condemned, and `recover` found nothing on it.

**Cause.** Pebble parses the last start's options as it opens, for salvage too.

**Fix.** Pebble is shown that file as empty. It only guards against a change of comparer, merger or log folder, which the folder's
format covers. The disk is no longer even condemned.

**Test.** `TestBugOptionsFileForfeitsDisk`. **Cost.** None.
