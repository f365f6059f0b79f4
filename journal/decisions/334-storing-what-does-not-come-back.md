# Storing what does not come back

## The problem

Two kinds of value passed the round trip, by their own method `Equal`, and still came back changed. A decimal without binary methods gave 1.5 for 1.50. A binary form with IPv4 addresses of both lengths gave them one length. Each had a failing test.

## Decimals

| Option | Result |
| --- | --- |
| Fail the turn | [Tried earlier](../bugs/values/bug-cmp-passes-for-equality.md). Every turn that saves 1.50 fails. |
| Store all its Go fields in place of its binary form | The plan. But `5002eb52` reads only the binary form, so a decimal that keeps its zeros today would lose them on an old node during the upgrade. A library also keeps that form readable when its fields change. |
| **Keep the binary form where it tells the two apart, and otherwise store a patch of the Go fields that differ** | Chosen. |

The patch follows the text as white space, behind a hash of the type's fields. `5002eb52` passes over what has another owner, so it needs no version. A reader takes the result only if that equals what the text gives, so the amount never depends on it.

Only a word whose text is a plain number gets one, and only if some `Equal` was consulted, so other saves do no more work. Our first patch followed every pointer. It would have given a time whose text is its seconds an empty `time.Location`, and a decimal a copy of its rate table without the map.
So it now has only numbers, bools and strings, and what leads only to those.

## Addresses

The third padding of the leaf's head, [as built before](../bugs/values/bug-binary-form-resizes-mixed-addresses.md), says that a length for each address comes before the form. `5002eb52` takes that for damage, so it must wait for cluster version 13.

| Option | Result |
| --- | --- |
| Write it at once | Its actor would wait on an old node, in an unchanged program. |
| Tell each encoder the version | A parameter through turns, collections, requests, providers and operators' answers, which would outlive version 12. |
| A switch for the process | Tests run nodes of two versions in one. |
| **Always write it, and have the node take it out of all that the program returns while the table says 12** | Chosen. It is two files named `version12.go`, which go with that version. |

## What we saw

On three real nodes that rolled from `5002eb52`, 60 actors saved both kinds at each step, and none waited. At version 12 the short address came back in 16 bytes, as before, and 1.50 kept its zero between new nodes. At 13 all 60 kept both.

## Cost

- A patch takes 4 bytes for each of its own: 44 in all for a decimal of two small integers that ends in a zero.
- A later type with other Go fields reads only the text, and so 1.5.
- A decimal within a type that is stored by its methods still loses its zeros, as does one whose text is more than a number. Methods may encrypt, so nothing of the plain value can be stored beside them. That is `decimal_within_methods_loses_its_zeros`.
