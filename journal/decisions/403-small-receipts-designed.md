# Small receipts: a design, not built

A receipt of Parcelwise takes 87 bytes on each replica, for life. The aim is 32 and the reply, with no promise weakened.
It changes the check of ids, where one miss charges twice, and needs a migration. There was no time to test that, so **no code was written, and all sizes are arithmetic.**

| Part | Today | Designed | How |
| --- | --- | --- | --- |
| Id | about 30 | 12 | A keyed hash. Only one actor's ids can collide: with 10⁹ of them, the chance is 6 in 10¹². |
| Position, token | 6 | 5 | No tags. |
| Fingerprint of the bytes | 18 | 8 | Keyed. It has 128 bits only because a client could search for a collision. |
| Identity of the value | 25 | 9 | Keyed likewise, and its schema is a number in the slice. The message's name goes into the hash. |
| Request | 9 | 0 | It tells a gateway's retry from a client's repeat, for minutes. It moves to the turn's history, which a repeat then reads. |
| Flags | 0 to 6 | 1 | |
| | | **35** | and the run's framing |

So this misses 32. To reach it one digest must go. Without the fingerprint every repeat runs the program's decoder, and a message that a release has retired cannot be recognised.
Without the identity a repeat with its fields in another order is `id_reused`. Either weakens a promise.

**The key.** It is made when a lineage is founded or upgraded, and is in each shard's meta and in every backup. It is no secret from operators, only from clients.
A shard that lacks it must refuse all sends.

**What needs an id's text.** Bars keep their first byte, so that one seek still shows that there are none. Ids that version 2 saved with blanks keep their old rows.
The history has each turn's id, for as long as it lasts.

**The migration.**

1. New receipts are a new kind of row, written only once the cluster's version has risen.
2. A look-up tries both kinds. The head's `names` hash the id's text, so they go on answering for both.
3. The sweep converts each actor's receipts by an aside, which puts the new row and deletes the old in one write. It cannot key the old digests' inputs, which are gone,
   so the keyed hashes must be taken **of today's digests**, for old and new receipts alike.
4. A slice's row of progress is the barrier after which the old kind is not tried. It goes back with the slice's rows in a restore or a recovery, as the sweep's progress does today.

Step 3 rewrites every receipt once. It would be better done by the merges, but replicas must have the same rows at the same entry.

Before it lands: the simulator with repeats across the rise of the version, a restore into the middle of the sweep, and a sabotage that skips each kind.
