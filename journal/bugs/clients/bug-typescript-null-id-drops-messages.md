# TypeScript gave every message with a null id the id "null"

`typescript_null_id_drops_messages`.

**Who found it.** One of our testers.

**How it showed.** Three payments with `{ id: null }` were acknowledged, and one was applied.

**The cause.** Only `undefined` drew a random id, and anything else was turned into text. A key that was `undefined` or `null` likewise named one shared actor.

**The fix.** An id, a key, or a name of a type or message that is no string is a `TypeError`. An empty id is `invalid` before it is sent, in Python too.
In Go an empty `ID` is the documented way to leave it out, as `None` is in Python, and it stays so.

**Test.** "an id or a key that is no string is refused".

**Cost.** A number that was passed as a key or an id must now be made a string.
