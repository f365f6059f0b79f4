# A backup failed when its role's key ended

**Found by** an independent tester, as `backup_fails_when_its_role_is_renewed`. The HEAD after a write got a bare 400.

**Cause.** The answer to a HEAD has no code, and only `ExpiredToken` was repeated.

**Fix.** The key is replaced as in `renewed_key_never_reaches_the_nodes`, and a bare 400 is repeated.

**What failed.** At first, requests that were refused while another read the settings did not wait for it, and 1 backup of 4 still failed.

**Test.** `TestAKeyThatIsReplacedInTheProfileIsTakenUp`.

**Cost.** A HEAD that always gets 400 fails after three minutes, and not at once.
