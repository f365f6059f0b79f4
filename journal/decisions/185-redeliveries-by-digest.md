# Redeliveries, by the digest of the decoded message

## The problem

A receipt kept a hash of the message's bytes. A source that sent an event again in other bytes got 409 `id_reused`, which invites it to choose a new id and pay twice.
A comparison of JSON bodies, of 217 lines, excused reordered and zero fields. It needed the first body from the history, so it ended with the retention, and it could not see into
a `json.RawMessage`, a word, a `json.Number` or an embedded pointer, or through a `Convert`.

## Options

| | First send | Decides |
| --- | --- | --- |
| Keep the body with the receipt | its size, for the actor's life | everything |
| Hash canonical JSON | a second parse | the order of keys. Only the type knows whether `0` and nothing are the same, which they are not for a pointer. |
| Decode both bodies only at a redelivery | nothing | everything, within the retention alone |
| **A digest of the decoded value in the receipt, and the history if the schemas differ** | below | all but a renamed, retyped or dropped field after the retention |

What the digest adds to a first send, on one core of a busy machine, median of three:

| Message | Time | Allocations |
| --- | --- | --- |
| A customs fee, of 35 bytes | 0.49 µs | 4 |
| The same with a note of 1 kB | 1.6 µs | 5 |
| 160 bytes of raw JSON | 2.3 µs | 5 |

An event costs some 210 µs on all nodes. The receipt grows by 25 bytes: 22, and the field's tag and length. The hash of the bytes stays, at 0.09 µs,
since equal bytes then need none of the program's code, and a retired message still gets its answer.

## When different digests prove something

Equal digests always mean the same message. Different ones prove another message only if both were made alike:

- under one schema. That includes a body in an earlier form whose `Convert` is still there: it is digested as that form.
- under two schemas of which the later has only gained fields or changed numbers. The receipt has the first one's id, and the gate's record has the schema.
  We first meant to infer that from the present type having no `Convert` and no `Dropped`. But those are deleted in time, and receipts are not.

A body is read as the earlier form only if the present type cannot take it. Otherwise, where a `Convert` drops a field, an upgraded client's body would fit the old form, lack that field, and be called another event.

## What cannot be decided

Take two first bodies that differ only in a field which a later release drops, and a third that differs in another. Their digests are three unrelated numbers, and the upgraded
client's redelivery equals none. No function of a digest says which it repeats, or it would be a way to invert the hash. Only the body can, and to keep that is to keep the history for ever.

So the answer is `id_unverified`, with the first answer. We also give it where we could have done more:

- If the first body is over four times the size of the request, it is not decoded. A tiny request must not buy a megabyte's work.
- If a field that is not stored has a value, or a `ByMethods` form comes out differently twice running, there is no digest. A form that varies only now and then, such as one in a map's order, can still get `id_reused` for other bytes.

## Two traps

Our own clients take an error with an unknown code for a proxy's, and retry. An old one would have held its actor's line for ever. They all send an echo, so a request
with an echo gets the new code only if it also names it in `Keelhaul-Codes`. Others get `id_reused`, as before.

To decode a body runs the program's unmarshalers, so it goes through the quarantine, under a turn's time limit. A turn that overruns answers "the message is not applied", and may settle that. For a redelivery that would be false, so it has a handler of its own for an overrun.
