# A refill needs PostgreSQL 13

**Who found it.** An independent tester, by reading.

**How it showed.** On PostgreSQL 12, the deletion of stale rows after a refill fails with `type "regcollation" does not exist`.

**The cause.** That type came with version 13.

**The fix.** The collation's name is read from `pg_collation`.

**Test.** Those of `connect/test/stale_test.go`, with PostgreSQL 12's programs first in `PATH`. CI has only Debian's version.

**Cost.** None.
