# A recovery took back a service's hold and a longer retention, in silence

`recovery_drops_a_hold_and_a_retention`, found by an independent tester. The only survivor had been down during `calls hold` and `set retention`. After `recover` and `calls release`
the held bank was called, new history was deleted, and a `ForgetID` fee counted twice. The plan had said that the directory "loses no actor's data".

**Cause.** A restarted directory took the survivor's settings for the operator's last word.

**Fix.** They are now [unconfirmed](../../decisions/640-settings-are-unconfirmed-after-a-recovery.md) until `keelhaul set confirm`. Meanwhile no history or id expires, and `disks-never-restored` is not in force.
The plan lists the settings, and so do `doctor` and `calls release`, before it asks.

**Test.** `TestARecoveryTrustsNoSettingUntilItIsConfirmed`.

**Left.** No disk has the lost hold. `calls release` is the operator's word for it, so with `--yes`, and without a new `calls hold`, the bank is still called.

**Cost.** One more step after such a recovery. Until it is taken the disks fill, and `ShortenRetention` waits. A field in the table and a request to the directory, from cluster version 14.
