# A message that names only a repeat can overtake what that comes after

`successor_of_repeat_overtakes`. **Open.** It is what [the fix for repeats in a chain](bug-after-repeated-id.md) leaves.

**How it shows.** Z, A and B are separate requests, each naming only the one before, and A repeats an old id. B is applied before Z if the host has no link from A to Z when B arrives.
`TestBugSuccessorOfRepeatOvertakes` shows four ways. For each, there is a sound sender that shows the host the very same, and whose B must be applied.

| The way | The sender that looks the same |
| --- | --- |
| B comes first. | It sends A, gets its 200, and sends B after A. |
| A names a second repeat Y, and Y after Z has not come yet. | It sends Y, then A after Y, twice, and then B after A. |
| The link has ended with A's time-out, or with its host. | Its chain is A, B, Z, A. B and Z are lost on the way, the second A gets through, and the sender retries one message at a time, in order. It sends no Z until B has its 200. |

So links on the disk, which we designed and did not build, are no fix. One that lasts for ever stops the third sender for ever, as `TestARepeatWhosePredecessorNeverComesBlocksNobodyForGood` forbids, and one that ends lets a later Z be overtaken.
Links to ids that are known would catch the second way when Y happens to come before B, as it does in the test. But they would cost a link for every retry, and make no sender safe, since none decides which request arrives first.
Nor can the repeat be kept from its answer until Z comes: it is owed its first answer, and B looks only for its id.

**A fifth way is fixed.** A message followed links to at most 64 ids, and left out the rest in silence. It now gets 429 until they are fewer, and so does a repeat (`TestSuccessorOfManyLinksIsNotLetThrough`).

**Attacked.** An independent reviewer checked the argument, and it is a proof. The first row is enough. The sound sender sends nothing after B, so the host must apply B after some finite time, or never serve
a plain `Keelhaul-After`. The network may hold the other sender's Z and second A for longer than that, and until then the host has had the same requests from both. Only B's request could say more, and it can: by naming Z.

**To avoid it,** name every earlier message that has had no answer, or keep the chain in one batch. The Go client is safe by default.

**Attacked again: why not refuse, or wait?** The host would have to refuse every B that names one id which has had its turn, and that is the ordinary use of the header. If it refuses only the first try, both senders retry, and it knows no more than before.
If it waits for some seconds, the first row of the test passes, and a Z that is a little later is overtaken as before. The argument stands.

**Could the missing fact be recorded?** It is that B's sender has a second A under way, and until that arrives only the sender has it. We looked at what a receipt could hold instead.
The client's name from `Keelhaul-Attempt` is optional, and the same client may repeat an id. A mark that A's answer was sent is there for the sound sender too, and to refuse on it would refuse every B that is a little slower than A's commit.
An age beyond which a predecessor is doubted misses a prompt redelivery, and stops a sound sender that was slow. Once refused, either sender could only wait for A's 200 and retry, and a repeat gets its 200 whether Z has come or not.
