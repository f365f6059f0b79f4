# The hostile tests forged a log that no node has any more

`forgeries_of_a_log_that_is_gone`

**How it showed.** The hostile workload and the audit filled ids and states with chunks of Pebble's log. Nodes have had
[a log of their own](../../decisions/91-a-log-that-users-cannot-forge.md) since, so those bytes attacked nothing.

**Fix.** Both now use `test/audit/forgery`. Binary values hold frames that are right but for the secret, for which they take zeros.
Ids and keys must be UTF-8, so theirs have the right shape and a guessed marker.

**Test.** `TestALogWithoutASecretTakesAForgedFrameForItsOwn` shows that the real reader takes such a frame, unless it has a secret.

**Cost.** None. No node was found to be deceived.
