# A rollback took a carried field out of a sink's rows for good

`sink_loses_a_carried_field_for_good`

**Who found it.** An independent tester.

**How it showed.** Twenty actors took a turn on the earlier build, which shows no `notes`. After the return they had their notes, and their rows did not, at the same position.

**The cause.** A record had no sign that its state has more than its host shows.

**The fix.** Such a record has a `state_form`, which is the id of its host's schema. Once a node has another, the sink asks for a refill, as for a worker's new default. A deploy in which no state was carried asks for nothing.

**Test.** `TestACodecSaysWhichValuesHaveFieldsThatItOnlyCarries`, and the sink's test of forms.

**Cost.** A refill after such a rollback. To read only those actors again would need a table that topics, files and webhooks do not have.
