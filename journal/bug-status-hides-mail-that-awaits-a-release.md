# `status` and `doctor` did not say that mail awaits a release

**Who found it.** An independent tester.

**How it showed.** While a list has unreleased traced mail, all mail of recovered shards is parked. Neither command said so. The guide also had the operator release straight after making up for losses, which applies any repeat that those turns have sent.

**The cause.** The finding `mail_held` knew only of untraced mail.

**The fix.** A shard whose own list has such mail reports it. The other shards' copies are not used, since they outlast the last strike. The guide has a second look at the parked messages before the release.

**Test.** `TestHostSaysThatMailAwaitsARelease` and `TestDiagnosisSaysThatMailAwaitsARelease`.

**Cost.** `doctor` fails from such a recovery until the release, or until every listed message has come again.
