# A killed feed command left states in a hidden file

`killed_feed_command_keeps_erased_states`. Fixed.

**Who found it.** An independent tester.

**How it showed.** After a SIGKILL while the first page was saved, `.cursor.first123` kept its states through later runs and erasures.

**The cause.** Nothing removed the temporary file of an atomic write. The webhook sink had the same mistake.

**The fix.** Both remove such files when they start.

**Test.** `TestFeedRemovesAFirstPageThatAKillLeftHalfSaved` and `TestWebhookRemovesAFirstPageThatAKillLeftHalfSaved`.

**Cost.** One listing of the folder at each start.
