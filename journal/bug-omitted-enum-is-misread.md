# An omitted enum is misread

`omitted_enum_is_misread`. Open. [A check of `UnchangedMarshalers`](287-three-fixes-of-wrong-answers-checked.md) found it.

A program need say nothing of its enums, since their text is their meaning. But a zero under `omitempty` has no text, and only from cluster version 8 does a stamp have its name.
So if another name has since moved to 0, an older value is read as that one.

No reader can tell, but it could refuse until the program has spoken. Asking at the upgrade would stop every program with such an enum, though few have values so old. Asking only when one is met would stop its actor after the upgrade. Neither was built.
