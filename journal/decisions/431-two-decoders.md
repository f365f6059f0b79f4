# Two decoders for one value

## The problem

A value of an actor in Python is read by the node, which stores it, and by pydantic, which makes the handler's object. Wherever they disagree, something is lost without an error.
The prototype showed one case: the node took `NOTE` for `note`, as Go does, and the worker's decoder dropped it.

## The choice

**Only the node reads what a client wrote, and only the node supplies a default.** `internal/worker/shape` has a decoder of its own, on `jsontext`, and the worker gets the JSON that the node writes, with every field.
The library sees to the other direction. It reads back whatever it writes, and fails the turn unless the copy is equal.

| Option | Verdict |
| --- | --- |
| Pass the client's bytes on, with `extra="forbid"` | Each library would need its own rules for names given twice, nulls and large numbers. |
| Use Go's `clientjson`, and check names afterwards | It folds case, words errors in Go's types, and cannot tell a missing field from a zero. |
| pydantic's strict mode | Not tried. A validator that runs before hands on Python's objects, in which strict mode takes no string for a time. |
| Read back only the types that have validators | Rejected. A subclass's fields, a NaN and a tuple in `Any` are lost without any. |

## Defaults

The codec reads a field that its writer lacked as zero. Python's default may be 5.

- The reader looks at the writer's schema (`values.Outline`). A field that is not there has its default, and one that has no default is an error, never a zero.
- That was not enough. A release that lacks a field passes over it if it is zero. So 0 would be saved, dropped by a rollback, and come back as 5. A field whose default is not zero is therefore stored behind a pointer, which no release passes over.
- The price: the gate refuses to change such a default to zero, since a pointer cannot become a value.
- A field that may be null must default to null. A pointer to a pointer would read an old null as the new default.
- An empty list is stored as nil. The codec counts an empty one as a value, so a new `list = []` would have made every rollback wait.
- A default from a function is refused. `uuid4` or `now` would be frozen when the manifest is made.

## What generated models found

`test/pairs/models.py` generates a model and an edit, keeps values in a state, an item and a timer, deploys, rolls back and rolls forward. Its oracle does not use pydantic.

1. A decimal `"0"` that was retyped as a date became 1970-01-01, since pydantic reads digits as a timestamp. The node now checks the form of dates and times, in bodies too.
2. That fix had no effect, and so showed that no unknown keyword of a schema was ever seen: the struct's tag for the remaining members had an option that the library ignores.
3. `-0.0` comes back as `0.0` through a rollback. That is the codec's rule for Go too, and stays.

After those, 2,400 pairs had no fault: 1,760 releases admitted and 640 refused, 12,410 bodies, and 15,841 readings, of which 5,131 waited. Most that wait are read by a release that was rolled back.

## What is left

- The gate cannot see an enum's members, a validator, or a string's format. A value that a release rejects fails its turn, and is kept. A new required field within a list is admitted, and its old values fail likewise.
- `/openapi.json` is made from the Go types. It lacks the constraints and what is required, and allows null for some fields that reject it.
- pydantic cuts a time to microseconds.
