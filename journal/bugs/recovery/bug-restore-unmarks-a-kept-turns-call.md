# A restore took the mark off a call that a recovery had kept

`restore_unmarks_a_kept_turns_call`.

**Who found it.** An independent tester, on real processes.

**How it showed.** A recovered cluster was backed up and restored with its calls held. `key_may_differ` was gone, and an invoice was paid twice.

**The cause.** Only the shard's epoch told of the recovery, and a restore rounds that up.

**The fix.** The rows that a recovery leaves in each slice tell of it too, and backups have those.

**Test.** `TestCallThatARecoveryHasKeptStaysMarkedAfterARestore`.

**Cost.** In a shard that was ever recovered, every later restore marks all pending unnamed calls.
