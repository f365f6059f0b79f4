# One node's death filled the other disk of its zone

**Who found it.** An independent tester, on real processes: `repair_fills_a_zones_other_disk`.

**How it showed.** In three zones of two nodes, each 40% full, the survivor of a zone got all 32 replicas, and passed its reserve.

**The cause.** The repair kept to the limit, and took less safe places. Spreading then moved those very replicas back, and balancing knew no limit either.

**The fix.** Both ask the same question as the repair. The directory measures the nodes whenever a plan depends on the answer, and not only while one is absent.

**Test.** `TestNoKindOfMoveOverfillsADisk`.

**Cost.** Replicas stay uneven, or in a less safe place, while the node that should have them would be over 80% full.
