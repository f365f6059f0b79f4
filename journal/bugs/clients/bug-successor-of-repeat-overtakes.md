# A message that names only a repeat can overtake what that comes after

`successor_of_repeat_overtakes`. **Open, and shown below to have no fix.** It is what [the fix for repeats in a chain](bug-after-repeated-id.md) leaves.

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

**To avoid it,** name every earlier message that has had no answer, or keep the chain in one batch.

## No node can prevent it

Take any cluster, with any memory, clocks and disks, and ask two things of it.

- **Progress.** If A has had its turn and nothing fails, a request for B that names A, repeated as it is for as long as its answers say to retry, is applied in the end. That is the plain use of the header, and every released client relies on it.
- **Order.** If a sender has sent Z, then A after Z, then B after A, B is not applied before Z.

Let two senders each send A, and get its 200. Then:

1. The first sends B after A, repeats that while it is told to, and sends nothing else. By progress, B is applied at some time T.
2. The second sends Z, A again after Z, and B after A, on three connections, and repeats B in the same way. The network holds its Z and its second A until after T. Their time-outs may be as long, or it repeats them and those are held too.

Until T the cluster has had the same bytes at the same times from both, and so can do the same: it applies B at T, and has never heard of Z. That breaks order. So no cluster has both.

The proof does not care what is stored. A link on the disk, the client's name, a mark that A was answered or the age of its turn are all the same in both runs. Nor does a pause help, which only moves T.

**A challenge does not escape it.** The host could answer 425 to B and keep back the answer to a repeat until its predecessors have come. The second sender would then send A again, and show its Z.
But the first, which repeats B as it is, gets through only if some repeat of B is applied, and that is T. To get through otherwise it would have to drop the header, which no released client does. That gives up progress, and a repeat's right to its first answer too.

**So the fact has to come from the sender,** in B's own request. It can: `Keelhaul-After` takes several ids, and a batch carries its whole chain. Our three clients never send such a B unless told by `InOrderNew` that there are no such repeats.
