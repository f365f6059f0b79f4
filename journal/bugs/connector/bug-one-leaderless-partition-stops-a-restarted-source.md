# One partition without a leader stops a source that restarts

`one_leaderless_partition_stops_a_restarted_source`. It is **open**, and 79a1140c has it too.

**Who found it.** An independent tester.

**How it shows.** The only broker of one partition was killed, and the connector was restarted. A record in a sound partition was not applied in 40 s, and `/readyz` named the missing leader. Nothing is lost. By reading, a rebalance does it too.

**The cause.** `partitions` in `connect/internal/source/saved.go` fails if the offsets of any partition cannot be listed. A source needs it both to begin and to take partitions over.

**What a fix needs.** None was tried. Those offsets show whether the source's place is still in the topic, so each partition would have to be checked by itself once it has a leader, and not be read until then.

**Test.** [The tester's script](../../../test/bugs/real/one_leaderless_partition_stops_a_restarted_source/run.py), which is expected to fail. With `--control` the connector is not restarted, and the record is applied.
