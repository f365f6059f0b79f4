# Import refuses a recursive message

`import_refuses_a_recursive_message`. Open; no fix has been tried. [Its script](../test/bugs/real/import_refuses_a_recursive_message/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: another promise (a sound file is refused, with errors that name other faults; nothing is lost)

Needs: plain use: a message that has a field of its own type, such as a list of parts

Promise: "A field that is there only for the key or the id is left out of the body", and a cell is read by its field's type (docs/bulk.md)

Seen: a line of JSON gets 400 for the key's field, which was left in. CSV fails at its header: the key's column is said to be "for a field that takes any JSON".

3 of 3 runs. CSV works with `--ignore` for the key and id and `--as` for every other column. With `--control` the message is flat, and both are imported.

Cause (a guess): /openapi.json has only a `$ref` for such a message, and `completeLayout` (cmd/keelhaul/import.go) follows none, so the schema has no type and no fields.

Fix to try: resolve references against the components, at any depth.
