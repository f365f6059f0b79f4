# `disks-never-restored` was confirmed as withdrawn while a member still went by it

`withdrawn_never_restored_loses_turns`.

**Who found it.** An independent tester, on real processes.

**How it showed.** The setting was withdrawn while n3 was down. An old copy of n2 later started beside n3. Both still had the setting, served without a vouch, and 20 actors lost a turn.

**The cause.** The command returned once the directory had committed the change. A starting node goes by its own table and a peer's.

**The fix.** `false` is confirmed only once every member has saved it. Until then the request gets 503, which names the members that have not.

**Test.** `TestDisksNeverRestoredIsWithdrawnOnlyByEveryMember`.

**Cost.** A member that is down must be started or removed first. `status` shows the setting as it is recorded, and does not say who lacks it.
