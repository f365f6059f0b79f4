# A source went on fetching from a leader that had been replaced

`source_stays_with_a_cut_off_broker`.

**Who found it.** An independent tester.

**How it showed.** A broker was cut off from the others. A record on the new leader waited for 284 s, while the source was ready.

**The cause.** The old leader answers fetches as empty, and metadata was read every five minutes.

**The fix.** It is read every 5 s, from each broker in turn. The test covers that refresh, and only the script cuts a broker off.

**Test.** `TestPartitionThatIsAddedIsRead`, and the tester's script on real processes.

**Cost.** Those requests.
