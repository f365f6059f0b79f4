# A scan paid for deleted items between many that stayed

`scan_pays_between_many_items`. Fixed.

**Who found it.** A test, of what [an earlier fix](../values/bug-urgent-job-makes-a-queue-overrun.md) had left.

**How it showed.** 40 jobs stayed in a queue, with 300 deleted ones after each. Every scan stepped over deleted rows again, so a turn that scans a long queue of that kind many times could overrun.

**The cause.** An activation kept only 32 gaps, since it searched them one by one and copied them for each scan.

**The fix.** The gaps are kept in order, and searched by bisection. Every gap that took 256 steps to cross is kept. Cheaper ones are noted only while there are fewer than 32, and so push none out.

**Tests.** `TestBugScanPaysBetweenManyItems`, and `TestScansMissNothingAmongManyGaps`, which compares with a map.

**Cost.** Two keys and 32 bytes for each gap, which count towards the cache of idle actors. A gap outlives the compaction of its rows, and costs a scan one iterator until the actor leaves memory.

**What is left.** The first scan after an activation still pays, as does the first after an item is put into a gap. At 32,768 gaps all are forgotten, and found again. That many stand for 8 million deleted rows, which at 0.2 µs each take most of a turn's time to cross even once.
