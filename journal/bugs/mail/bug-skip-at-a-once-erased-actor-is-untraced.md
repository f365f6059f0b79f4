# A skip at an actor that was once erased lost its trace

`skip_at_a_once_erased_actor_is_untraced`. It was in no release.

**Who found it.** An independent tester, on real processes.

**How it showed.** A further recovery took the sender back to before the skip. The list then had an untraced `$erase`, which parked all the shard's mail, and the true repeat of the listed fee was dropped.

**The cause.** [Another fix](bug-recovery-brings-back-a-kept-erasures-data.md) wrote such a skip as a turn named `$erase`, without a root. A scan needs the name and the root.

**The fix.** The skip keeps both, and loses only its body. A later erasure takes the root too.

**Test.** The cases with "erase" in `TestSkipHoldsBeforeItsSenderHearsOfItAndAfterItForgets`.

**Cost.** No digest of the body is kept. So if the skipped message itself comes again after a further recovery, it is parked anew, and not dropped.
