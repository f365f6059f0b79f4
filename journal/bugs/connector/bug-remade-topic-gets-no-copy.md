# A topic that was made again under an idle sink got no copy

`remade_topic_gets_no_copy`.

**Who found it.** An independent tester.

**How it showed.** It had 1 actor of 20, and the sink was ready.

**The cause.** The topic's id was read once a run.

**The fix.** The sink asks for it before each commit, and each second. Under a new id it begins with a copy.

**Test.** `TestTopicThatIsMadeAgainUnderAnIdleSinkGetsACopy`, and the tester's script on real processes.

**Cost.** A request for metadata each page and each second.
