# Recovering when consensus is lost

**Problem.** With two of three disks gone, the shards have no majority, nor has the directory, and the survivor is a
minority of the roster. Each of the mechanisms that would mend the others is down.

**Recovery is one write to the table.** A coordinator that called each keeper in turn could die halfway, leaving groups
whose epoch the table does not know. Instead the rows say "recovering, on this node, under this epoch", and each node
acts on its copy whenever it sees that. A test kills the survivor straight after the confirmation; it finishes on restart.

If the directory works, it commits those rows. If not, the coordinator takes the newest copy that any survivor has and
writes them itself, under a version whose high bits are raised. Such a version beats every version of the old
directory, however far that got, and nodes replace their whole copy when they meet it.

**The silent are retired in the same write.** That gives the survivor a roster in which it is a majority, so the lease
needs no special case. It also deals with an operator who was wrong: a test recovers during a cut, and after the heal the
other two nodes learn that they are retired and stop. Until the heal there are two histories, and nothing can prevent that.

**The flag is explicit.** We first meant to infer the order from a row with one replica and a higher epoch than the
node's own. But a node that has no replica cannot tell "recover this empty" from an old row, and creating an empty
shard by mistake is the one thing that must never happen.

**Confirmation names the loss.** The code that the operator types is a digest of who is given up and who keeps each shard.
If a node returns or dies between the plan and the answer, the code no longer fits.

From confirmation to three whole nodes took 8.3 and 8.5 s with real processes and almost no data. The
way back is ordinary growth, from one node to three, with its pacing of admissions and copies.

**Not solved.** A recovered shard may have forgotten messages that it sent or received, while the other end remembers
them. The command and the documentation say so; nothing reconciles the two ends.
