# Queries of an index outgrew a node's memory

`index_queries_outgrow_memory`. Fixed.

**Who found it.** An independent tester.

**How it showed.** 900 callers took a node of 256 MiB to 650, and hardly any got an answer.

**The cause.** A query had up to 128 calls under way, and was charged for one.

**The fix.** Every request below `/v1/indexes/` claims memory for all its calls before it makes one.

**Test.** `TestAQueryClaimsMemoryForItsFanOutFirst`.

**Cost.** A query claims 16 KiB for each shard, up to 2 MiB, so fewer run at once and the rest get 429.
