# A recovery ended the archive, in silence

`recovery_ends_the_archive_in_silence`, found by an independent tester. The only survivor had been down during `archive start`. After `recover` nothing was archived,
`doctor` was content, no alert could fire, and a later restore had none of 40 turns.

**Cause.** That of [the lost hold](bug-recovery-drops-a-hold-and-a-retention.md): a table without an archive was taken to say that there is none.

**Fix.** No disk has the place, so only the operator can start the archive again. The plan says that there is no archive. `doctor` fails, and `KeelhaulSettingsUnconfirmed` fires,
until the operator has seen that and confirmed it.

**Test.** `TestARecoveryTrustsNoSettingUntilItIsConfirmed`.

**Cost.** As there.
