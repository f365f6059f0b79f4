# A sink keeps the form of a `Migrate` that was taken back

`sink_keeps_the_form_of_a_migrate_taken_back`.

**Who found it.** An independent tester.

**How it showed.** A sink made its copy during a deploy with a `Migrate`, which was then rolled back. Its rows kept the new form, and after a restart `/readyz` said ready.

**The cause.** A part saved only the oldest version that it had written, and never compared a newer one with the cluster's.

**The fix.** It saves the newest too, as in `card=1-2`. It asks for a refill while the node that answers has an older version than that.

**Test.** `TestSinkIsNotReadyOverStatesOfAMigrateThatIsTakenBack`, and `TestOldFormIsRememberedWhicheverNodeHasShownIt`, which used to expect no trouble from a page of an old node. One page cannot tell that from a rollback.

**Cost.** A sink that was copied in the middle of a deploy is not ready while an old node answers it. A connector of 79a1140c does not take the cursor once any state above version 1 has been written.
