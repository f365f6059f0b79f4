# A rotation checked nothing when it took step 1 again

`retaken_rotation_skips_every_check`. Fixed.

**Who found it.** An independent tester.

**How it showed.** After step 1, `keys rotate --hosts` took a list with a typo. No node could restart with the file.

**The cause.** Nodes may rightly lack the files of a step that is taken again, so the check was skipped. The comparison with their certificates was later put into that check.

**The fix.** The check always runs, and is told that the step is taken again. It then compares the hosts with the certificates of the nodes that answer, and asks nothing of their files.

**Test.** `TestRotationNeedsTheHostsOfEveryNodesCertificate` and `TestRetakenRotationAsksANode`.

**Cost.** If no node answers, as when all have refused the last files and exited, the step needs `--unchecked`. The refusal says so.
