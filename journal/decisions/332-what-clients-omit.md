# What clients omit keeps its meaning

## The problem

Clients and nodes exchange JSON, which leaves out zeros, and each side reads what is left out as its own zero. Three open bugs had tests that showed a wrong answer:

- A deploy put `draft` before `booked` in an enum. An older client sent `booked`, and the handler got `draft`.
- A repeated `Ask` got its first reply, `{}`, and read that by the later numbering.
- A reply's field moved to another. An older client read 0, whenever it got the outline of another release than the one that had written the reply.

Neither a body nor a reply says which release wrote it. A first reply is kept for its actor's life, so its writer may be long gone.

## Options

| Option | Result |
| --- | --- |
| Write each enum's 0 by name | [Tried earlier](../bugs/values/bug-renumbered-enum-changes-a-clients-message.md). It made three new wrong writes, since a node tells an absent member from a given one. |
| Ask for the host's outline once for each shard and token | What `client/tenure.go` did. It passed the reply if no outline came in time, and judged a first reply by the wrong release. |
| Give clients the stored binary form | Not built. It would skip unmarshalers' validation, show `json:"-"` fields, and leave the first replies that are stored as they are. |
| Store an outline's hash with each reply | Not built. It costs bytes in every receipt, and does nothing for a message. |
| **Refuse the release** | Chosen. No send or reply pays for it, and it also covers Python and TypeScript. |

## The choice

The gate records the JSON form of each message that clients may send, and of its reply. It refuses a new form if, against any recorded one, an enum that either may leave out has another 0, or a reply both loses and gains a field.
Both rules are symmetric, so a rollback is always admitted. `client/tenure.go` is deleted, and a reply that only omits fields now costs no request for outlines.

The form is the outline that typed reads already use, and not the stored schema. A field tagged `json:"amount" store:"cents"` has a new JSON name and the same schema, so the schema would have missed the commonest rename.

Forms are recorded from cluster version 13. Version 12 did record each enum's 0 in the stored schema of a message, so until a message has a form it is judged by that. It passes any 0 that was admitted before, so that no unchanged program is refused.

## What we saw

Three real nodes rolled from `5002eb52` one at a time, with one going back on the way. All 540 sends up to version 13 got 200 and the right count. The record had no form until the version rose, and then both.
A renumbered message was refused at version 12 and at 13, a renamed reply at 13, and a release that added a field and a name was admitted.

`test/pairs` now also takes each generated state through the gate as a reply, in both orders. No moved field may be admitted, and no appended one refused.

## Wrong guesses

- We expected a change between actors to be untouched. But a question is open to clients unless it is `actor.Internal`, so 9 generated pairs were refused whose reply changed behind a `Convert`. The refusal now names that flag, and the pairs use it.
- We counted a field that is kept as `actor.Dropped` as still there. A client reads 0 for it all the same, so it counts as lost.

## Cost

- Such a change needs a new message name, or three steps: add the new field, retire the first form once no client has it, and remove the old field.
- A reply that lost a field long ago cannot gain one until the form that had it is retired. Nothing tells that from a move in two steps.
- The gate cannot judge a change from before its record: a reply that changes in the deploy that upgrades to version 13, or earlier. Nor can it judge a client whose types no node has run.
