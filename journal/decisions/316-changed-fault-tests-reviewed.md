# Changed fault tests, and four promises, as a reviewer sees them

The reviewer wrote none of these changes, and judged them by reading them.

## Is each test as strict as before?

| Commit | Change | Verdict |
| --- | --- | --- |
| 8bafa7f8, 79a1140c | An erasure may be committed and lose its answer. | Sound. The old check was wrong. Such an erasure must now be whole with no second one, and one that had time must still be answered. |
| 0ebec088 | A provider's late panic became an expected failure. | **Eased.** The limit of three deaths is the same, but CI no longer enforces it for calls. It is listed under `fatal_provider_kills_again`, and can return only with that fix. |
| 131d1aee | The audit allows another amount under one key, and a surplus. | Sound, since both need a debit between the backup and the restore, and the surplus is bounded by it. It left an older hole: see below. |
| da177571, 6251f11f | Both checkers' models have one debit at a time after a loss. | As strict. They follow a change of the example, every amount is still exact, and without a loss they are as before. |
| 3ab4ee7b | The damage to a table has moved. | As strict. The rows had moved, and no assertion changed. |
| 7fb29f70, 25c3599f | Two safeguards name new tests. | As strict: each break is the same, and must still be caught. |
| 1b16737f | CI divides its cores anew. | No test changed. |
| The rest of c6b68778..92d8c2d3 | New cases, an option of `TestLife`, and patterns that follow their code. | Nothing is eased. |
| 23dbee6d | Limping nodes are tested at both delays. | Stricter. It restores the 900 ms that 4dd2993b had dropped, and allows exactly two elections from before the first hand-over. That first choice of an heir is no longer drawn. |
| 23dbee6d | A case of CSV was deleted, with the rule that it tested. | **Eased,** but listed as a bug in the same commit. Such a row is now read [with `--one-header`](../bugs/tools/bug-csv-keyed-by-email-takes-a-row-for-a-header.md), which has a case. |
| 4ea71f83 | Two entries of the sabotage follow their code. | The first is the same break. The second now skips both `reserveAlike` and `NoteDecided`. That is the safeguard as it is named, but no entry shows that the second step is needed by itself. |
| 64df9e4c | Two cases of a full disk became expected failures. | **Eased, and since restored** unchanged, with their fix. |

## The audit's hole

The audit left out each debit that a restore had lost, unless its key came again. That [once hid](209-one-clusters-life.md) a third more being taken than was charged.
Now an account that has been debited under a new key must have come again to the key of each lost debit that the provider took.
One that has used no new key has paid only what the old cluster collected, and that cluster's books are judged too. `TestALostDebitMustComeAgainBeforeANewOne` fails without this.

## Can the promises be kept in full?

**P94, sending again after a restore is safe: no.** The backup is the same whether or not a service acted after it. A handler may put the time into its request, so nothing ties the repeat to the lost call.
To make the call may pay twice, and not to make it may lose a payment. Holding it for someone who has the service's books is the most that can be done. Until then, sending again is safe.

**P134, a retry gets its first answer: not beside P3 and the retention.** Once the first body has gone, a digest is left. A body in a later form cannot be compared with that, since a conversion has no inverse.
A 200 would then acknowledge another message that was never applied. To keep bodies for good would break the retention. The 409 has the first answer in it, so nothing is withheld.

**P136, a key is never another call's, and is the same for the same message and request: not shown.** The test that its row names makes a *different* request, which P136 does not cover. It shows P94's limit.
An equal request can get another key because a key also depends on the path, and an actor on it may have a made-up key. Keys from the client's message and the request alone would not have that fault.
But two actors that make equal calls for one message would then need a shared count, and a recovery that set back only the count's shard would give a key twice. And keys that services hold cannot change.
So the present design cannot keep it for unnamed calls, and the obvious other one fails too. That is no proof that none can. Named calls keep it.

**P120, reports are never shed, beside P82's bound on memory: yes, it can be kept.** A report is made first, and refused if it then finds no room. It could wait for room before it is made, or readers could share one copy.
Connections are bounded, so those that wait are too, and a reader that holds room for too long can be cut off. The 429 is a choice, and so a bug and no limit. It is not fixed here.
