# A node looked up its own name only once

`advertised_name_is_resolved_once`

**Who found it.** One of our testers.

**How it showed.** A node came back at another address 2 s before its DNS record followed. It never rejoined, and advised a `vouch`.

**The cause.** It gave its peers the old address for the life of the process, so their answers went there.

**The fix.** While a node that advertises a name has no lease, it looks the name up every 2 s. If its address is no longer among the answers, it starts again within the process, on the same disk.

**Test.** `TestBugAdvertisedNameIsResolvedOnce`.

**Cost.** Those lookups.
