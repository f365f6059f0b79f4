# A typed feed gave zeros for a renamed field

**Who found it.** An independent tester, as `typed_feed_zeroes_a_renamed_field`.

**How it showed.** After a field was renamed for clients, `client.Feed` gave 0 for 900, and a sink overwrote its rows. `client.Read` failed and named the field.

**The cause.** The feed decoded its states by itself, without the check against the node's outlines.

**The fix.** It uses `decode`, as every other typed read does. A page asks each host once.

**Test.** `TestNoTypedReadZeroesAMovedField`, which tries each way to read.

**Cost.** A request to each host for a page, if the client's type is older than theirs.
