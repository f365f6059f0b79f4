# A message that names only a repeat can overtake what that comes after

`successor_of_repeat_overtakes`. **Open.** It is what [the fix for repeats in a chain](bug-after-repeated-id.md) leaves.

**How it shows.** Z, A and B are separate requests, each naming only the one before, and A repeats an old id. B is applied before Z if the host has no link from A to Z when B arrives.
`TestBugSuccessorOfRepeatOvertakes` shows four ways: B comes first; the link has ended with A's time-out; it has died with its host; or A names a second repeat, which comes after A did.
By reading, there is a fifth: a message follows links to at most 64 ids.

**Why the first has no fix.** The host has seen exactly what it sees when a sender sends A, gets its 200 and sends B after A, and that B must be applied.
Links on the disk, to known ids as well, would mend the others. But a Z that was given up would then stop A's successors for good, and the sender would still need the rule below.

**To avoid it,** name every earlier message that has had no answer, or keep the chain in one batch. The Go client is safe by default.
