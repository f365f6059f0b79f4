# `keelhaul mail` left out losses while the scan went on

`mail_list_omits_losses_while_it_scans`.

**Who found it.** An independent tester, on real processes.

**How it showed.** It listed 14 to 47 of 200 lost charges with exit code 0, and the release took all 200 off.

**The cause.** A list needed only the scan's first stage, and `status` did not show the last.

**The fix.** A shard gives no list until its scan is done, and reports the scan until then.

**Test.** `TestListWaitsUntilAllLossesAreFound`.

**Cost.** The list comes one pass over the cluster later. `status` says that mail waits during that pass, though it already leaves.
