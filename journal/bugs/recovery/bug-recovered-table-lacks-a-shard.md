# A node crashed when a recovered table lacked a shard that it was waiting for

`recovered_table_lacks_a_shard`

**Who found it.** One of our testers, by reading. It was shown with a router alone, and not on real nodes.

**How it showed.** A call waited for a shard's host. The node then took a table without that shard, as a forced recovery from before its split would make, and panicked.

**The cause.** The router took it that a table never loses a row.

**The fix.** A route whose shard has gone reads the row that now has its first slice, and its search ends, so that its calls are routed afresh (`route.row`, in `internal/router/route.go`).

**Test.** `TestBugRecoveredTableLacksAShard`.

**Cost.** None.
