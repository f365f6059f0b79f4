# 625. One identity for a refused event

## The problem

A refusal uses up its id, so the event must come back under another. There were three ways, and each had an id and a memory of its own:

| Way back | Its id | Who knew that it had been applied |
| --- | --- | --- |
| `keelhaul redo` | `redo:ID` | That id's receipt |
| A dead letter that is put back | A digest of the id, or one that the operator chose | That id's receipt |
| A replay after a restore | The first id | Nobody. The connector read its dead letters, and passed over the records that they named |

Independent testers found seven bugs between them. A redo and a letter both counted. A replay passed over what only a redo had applied. An emptied
dead-letter topic, or a producer's repeat, let the first id count beside its retry. A redo's mail had another root than the same event's as a send.

## The decision

**An event is its actor and its first id, and only the actor's receipts say whether it has been applied.**

- Whatever comes back names the first id: a redo by the refused turn, and a letter by `Keelhaul-Retries`, which the connector takes from `keelhaul-refused-id`.
- The host looks at the receipts of that id, of the retry ids that follow from it, and of their redos. If one was applied, the answer is that turn, as a duplicate.
- The turn that applies an event leaves a *stand-in*, a receipt without a turn, under the next retry id, and under the first id if a restore has freed that.
  So a plain send looks at no id but its own, and costs what it did.
- Its cause and root are made of the first id and of the refused body. So its mail and the keys of its calls are the same whichever way it is applied.

These rows are the actor's, so a restore takes them back together with the turn. So the connector need not know what has been applied, and any letter may be put back.

At first a replay therefore sent every record. That charged twice for an event which its producer had written anew, and which the operator had left out of the redo.
No receipt knows of that. So a replay now writes a letter that asks, for each record that has a refusal's letter.

**A redo is its message, and not only its body.** A refused turn records `Keelhaul-If-State` and the sender's token, and the redo keeps both.
If its handler erases or ends the actor, and that has had any later turn but the redos of earlier refusals, it fails until the operator lists it in `--anyway`.
The host decides this from the handler's output, since no plan can know what a handler will do.

## Options

| Not chosen | Why |
| --- | --- |
| Give letters the redo's id | That joins two of the three. With `IDFrom` a node takes no such id, and after a restore the first id is free again. |
| Let the host take the retry's turn under the first id, or the redo's | Later sends of the client wait for the id that it sent, and a producer may repeat that id without the header. It needs a receipt too. |
| Have the connector send the first id, and the second only after a refusal | It needs no change in the cluster. But two steps lose the record's place in its order, and a mended body gets only `id_reused`. |
| Keep refusals in the connector's ledger | A third memory, which knows nothing of redos or of other doors, and which a restore does not take back. |
| Have every turn leave a stand-in under its retry id | Old letters would need no header, and every send would write two receipts. |
| Give a redone piece of mail its sender's scope | A recovery between the refusal and the redo takes that scope's counts back, and the redo's call could get a lost call's key. It takes only the root. |

## Letters of earlier releases

They have no `keelhaul-refused-id`. Where ids go by the place, the first id is found from `keelhaul-first-id`, and proved by its digest.
Where they come from the record, it is `keelhaul-id`, but only if the dead-letter topic shows that letter with the same key.
Earlier replays passed over refused records, so a cluster may have a retry and not its first id. A source that has been resumed therefore still reads its old letters, and sends
such a record as a retry of itself, which makes the host look. If the retry's id came from the record, nothing leads to it, and the record gets a letter that asks the operator.

## Cost

- Cluster version 14: three fields in records and receipts, and one in a send. Until then a source waits at a refusal's letter.
- A retry reads four receipts, and two more for each refusal of it. It writes one or two more, which are kept for good.
- A replay writes another letter for each refused record, also where none is needed. Once its letters are gone, a lost refusal is judged anew, as any sender's repeat is.
- An event that the last release applied by a redo or a letter had another root. If that turn is lost, and this release applies the event, the keys of its unnamed calls differ.
  `calls check` lists the old ones, and a redo's unnamed calls are parked while the books are unsettled.
