# Spaces in bodies took a node past any --memory

`padded_bodies`

**How it showed.** Batches whose bodies were mostly spaces, and that waited for a predecessor, held a GiB and were charged a few hundred KiB.

**Cause.** A body was compacted in place, and then charged by its new length, at the gateway and at its host. Its whole buffer stayed.

**Fix.** A body that leaves over an eighth of its length and 256 bytes unused is copied to a buffer of its own size, for single sends too.

**Test.** `TestBugPaddedBodies`. **Cost.** That copy, for such bodies alone.

**Attacked.** It held. The gateway's heap was measured with 20 requests waiting, for 13 kinds of padding of about 900 KB: between and after entries, in escapes, a trace, a list of predecessors, a second body,
a key or id that is too long, rejected entries, and single sends. It always grew by less than was charged. The nearest was escapes, with 9,222 KiB of 9,464. The host's side was not measured.
