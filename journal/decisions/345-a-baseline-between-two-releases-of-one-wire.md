# 345. A baseline between two releases of one wire version

**The problem.** The baseline rises to cluster version 12, so nodes now write that version whatever the table says.
`79a1140c` speaks 11. It would skip the fields that it does not know, and apply the rest. The rule for this was to
raise the wire version and the folder's format. But `79a1140c` and `5002eb52` have the same of both, 3 and 5, and
`5002eb52` must work beside this release and reopen its folders. It can also run a cluster whose table still says 11,
if the version is held or a member is away, and then it writes what 11 wrote.

| Option | Why not |
| --- | --- |
| Raise both numbers | No rolling upgrade from `5002eb52`. |
| Rely on the check that a node makes when it sees a newer table | A member that comes back late has the old table. It applies entries while it fetches the new one. |
| Refuse peers by the version that they gossip | A connection can come before the gossip. And `5002eb52` says 12 in a cluster of 11. |
| Mark the converted folders, and have only those refuse | A node that joins later has no mark, and would lead the late member. |
| **Let the table decide, and tell the programs apart in the handshake** | Chosen. |

**The choice.**

- A hello says wire version 4, with the frames of 3. Earlier programs welcome a higher number, and answer with their own.
- A node talks to a peer of version 3 only while its table says exactly 12, or while it has none. It asks at every frame.
- A cluster below 12 goes straight to 13, even with members away. So it never passes through the state that admits them.
- A folder of format 5 whose table is below 12 waits for the [roll call](190-one-planned-stop.md), like the older ones. Its conversion
  names format 6, which has the same bytes, and which both earlier programs refuse.
- Only the table tells such a folder from one that rolls, and to read it the log is replayed. A file named `version-12` spares later starts that.
- An empty node neither joins nor founds a cluster below 12.

**What is left.** Gossip has no handshake, so a late member on the old program is seen as alive and cannot be reached.
A folder of `5002eb52` that missed the rise to 12 waits until it meets a node of this release, or has run the old one once more.

**What stays of the gates.** The command and the connector still ask a cluster for its version, since they can be pointed at an old one.

**Tests.** `TestWhatEachReleaseStoredOpensWhole` rolls the real `5002eb52` forward, back and forward under load. It takes
`79a1140c`, and `5002eb52` held at 11, through the stop, and then starts the old program on the folder that missed it.
