# An old fold declares its meaning

## The problem

A `Convert` folds a tax into the cents, and the type later gains a field. Values from before the tax then go through that `Convert`, whatever they meant. [The gate refuses](../bugs/values/bug-added-field-undoes-same-meaning.md) such a release until it declares which it is.
But it exempted one that was recorded already, so that no upgrade from `79a1140c` was refused. Such a program went on converting by a guess. We knew that by reading.

## Options

| Option | Result |
| --- | --- |
| Admit it, and have those values wait | A value does not tell that fold from the rename of a later field. Only the record does, and no read depends on the record. |
| Refuse it once the version has risen | Its nodes would fail at some later restart, with no way back. |
| Delete every exemption for a recorded release | Of 5,149 histories of up to five releases that version 12 admits, 40 could no longer restart. Those that we read went back to a rename that had declared its meaning. |
| **Delete it wherever the recorded fold has not declared its meaning** | Chosen. Of 5,167 such histories none is refused. |

The histories were all the orders of 18 releases of one message, with folds, renames and added fields, each with and without a declaration. We judged the restart of the last release by the old rule and by the new.

## Cost

Such a program is refused at its first upgraded node, though it has not changed, and the others carry on. It needs one line, `actor.SameMeaning` or `actor.EarlierMeaning`. `schema check --url` says so beforehand.
