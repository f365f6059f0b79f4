# A key that was replaced in a profile never reached the nodes

**Found by** an independent tester, as `renewed_key_never_reaches_the_nodes`. Cuts stopped when the old key ended, and a promotion sealed and then hung.

**Cause.** Amazon's library reads a profile once.

**Fix.** After a 400, 401 or 403 the bucket reads the settings again, at most every 3 s, and repeats the request if the key is another.

**Test.** `TestAKeyThatIsReplacedInTheProfileIsTakenUp`.

**Cost.** A store that refuses every key has each node fetch credentials every 3 s.
