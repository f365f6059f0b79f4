# Failed records filled the archive's place

**Found by** an independent tester, as `failed_records_fill_the_archives_place`. Each round uploaded the whole backlog again, and the litter outlasted the fault.

**Cause.** A draft was thrown away with its segments whenever its record failed.

**Fix.** A recorder that cannot write goes through a peer. After three drafts in vain, nothing is shipped until a record has been taken.

**Test.** `TestNoMoreIsShippedWhileRecordsAreRefused`.

**Cost.** One round without a cut after such a fault.
