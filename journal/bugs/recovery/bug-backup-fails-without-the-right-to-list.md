# A backup to S3 failed without the right to list

`backup_fails_without_the_right_to_list`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With a role that may only get and put, it ended with "cannot read manifest.json".

**Cause.** Amazon answers such a role 403 for a missing object, and only 404 counted as a vacant place.

**Fix.** A denied look leaves the decision to the conditional write. A role that cannot read fails at its first part, whose size is read back. Errors name the missing right, and a path in the endpoint is refused.

**Test.** `TestTheRightToListIsNotNeeded` and `TestAMissingRightIsNamedAndReplacesNothing`, on a mock.

**Cost.** None.
