# An empty number stopped a binary state

`empty_number_stops_a_binary_state`. It broke P129, and was in no release.

**Who found it.** One of our testers.

**How it showed.** A state whose binary form was JSON had a pointer to an empty `json.Number`, and a field after that. A release added a field at the end, and the actor got 503: the old field was called new. Nothing was lost.

**The cause.** An empty number is written as 0. A field that comes back as another gets no digest, and the stamp has its original instead. The check of gained fields took any field that has a value and no digest for a new one.

**The fix.** It does not doubt a field with a part whose original is in the stamp (`hasOriginal`). On three nodes, such states that e3d55416 and e99b7de had saved are served.

**Test.** `TestBugEmptyNumberStopsABinaryState`.

**Cost.** An original is known by its JSON. So if a state has an empty number, an inserted field that reads a `json.Number` of 0 is not doubted either. The digests of the stored fields still hold. No format has changed.
