# In a deploy, an old node denied the feed that the new ones had begun

`old_node_denies_a_new_feed`.

**Who found it.** An independent tester.

**How it showed.** It answered a final 400, where 503 is promised.

**The cause.** It went by its own program.

**The fix.** The shards say. If any feeds the type, in whichever part, the answer is 503. That holds for a type that the old build lacks altogether, too.

**Test.** `TestFeedBeginsWithItsDeclarationAndOutlastsARollback`.

**Cost.** To refuse a type, a node asks every shard. While one is down, a misspelt type gets 503.
