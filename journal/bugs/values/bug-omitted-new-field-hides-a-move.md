# A Go client read 0 for a field whose successor was omitted

**Who found it.** An independent tester, as `omitted_new_field_hides_a_move`.

**How it showed.** A `Migrate` replaced `left` by `spent`, under `omitempty`. A client of the release before read `Left: 0` for a card that had 1,000.

**The cause.** The client asked for the node's types only if the answer had a member that it did not know.

**The fix.** It also asks if the answer lacks a member that its own type writes. The read fails if the node's type lacks that field, and has one that the client's lacks.

**Test.** `TestOmittedFieldHidesNoMovedOne`.

**Cost.** An answer that lacks a field is marshaled once more. A client that is newer than the nodes, by a field without `omitempty`, makes a second request for each read.

**Both omitted.** If the old field is `omitempty` too, the answer is just what the client's own release gives for a zero. States and items now come with their host's outline, which shows it. For such a reply the client asks once for each shard and token, since another release means another host: `TestReplyHidesNoMoveBetweenOmittedFields`.
If no node answers within one attempt's time, or the outlines are forbidden, it takes the reply as it is. To fail there would lose the replies of sound programs. That is a case of [`old_client_reads_zero`](bug-old-client-reads-zero.md).

That request and its test are gone: [the gate refuses such a reply](../../decisions/332-what-clients-omit.md).
