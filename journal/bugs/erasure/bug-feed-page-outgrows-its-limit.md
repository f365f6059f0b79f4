# A page of the feed had 31 MiB, where 4 are promised

`feed_page_outgrows_its_limit`.

**Who found it.** An independent tester.

**How it showed.** With 64 shards, and bodies of 900 KB.

**The cause.** Each of 32 shards gave at least one record, and the page kept all.

**The fix.** A page takes answers while it stays within 5 MiB. It takes them in the shards' turn and not as they came, and the next begins with the first that was left out, so near shards cannot crowd out far ones.

**Test.** `TestLargeRecordsOfManyShardsTakeTurnsInBoundedPages`.

**Cost.** The answers that do not fit are read again, so very large records on many shards cost several reads each.
