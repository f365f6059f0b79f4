# TypeScript left a getter's value out of a body

`typescript_getter_becomes_zero`.

**Who found it.** One of our testers.

**How it showed.** A deadline whose `due_ms` was a getter of its class was acknowledged without it, and fired at once.

**The cause.** `JSON.stringify` writes only own enumerable fields. The compiler's check of the body also counts getters and inherited fields.

**The fix.** An object with either, and without `toJSON`, is refused with a `TypeError` that names the field.

**Test.** "a field that JSON would leave out is refused".

**Cost.** A class whose getters were meant to be left out needs a `toJSON`. Each object in a body has its names listed once more.
