# 359. Values, indexes and timers, tried on real nodes

Decisions 328, 329 and 332 to 335 changed the check of indexes, the order of timers, stored values and typed reads. A tester who had not written them ran them on real processes, on four cores of a very busy machine.

## What did not hold

- [A reply that changes before version 13 is misread](bug-reply-changes-before-version-13.md). That is a wrong answer, which the client of `5002eb52` refused.
- [A derived member fails a typed read](bug-derived-member-fails-a-typed-read.md), in a program that has not changed.
- P194 still said, with no limit, that an index answers at once after a restart, a restore or a recovery. Under another executable it no longer does, and its row now says so.
