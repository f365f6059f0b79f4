# After a restore, a record that two sources had refused counted twice in each

`two_sources_letters_count_twice_after_a_restore` and `letter_with_its_id_counts_again_after_a_restore`.

**Who found it.** An independent tester.

**How it showed.** The sources were resumed, the replay ended, and the connector was restarted. Each of the two letters was then put back once, and both actors had the record twice.
With one source, a letter that was put back with a refused id counted too.

**The cause.** A replay passes over a refused record, so the restored cluster has no refusal under its id. The source knew the other's letter for a repeat only during the replay.

**The fix.** A source that has ever been resumed to an earlier place refuses such a letter itself, as the cluster would have, if its dead letters have a refusal of that id.

**The cost.** Each run of such a source reads the dead-letter topic once, when the first letter with an id is put back, and its records wait for that. It keeps a note of each refusal there.

**Tests.** `TestLettersThatArePutBackAfterAReplayCountOnceInEachSource` and `TestLetterWithARefusedIDCountsOnceAfterARestore`.
