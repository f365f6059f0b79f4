# An embedded struct that is interned loses its nils

`embedded_interned_terms_lose_their_nils`. **Open,** as a case of `marshaler_changes_a_meaning_unseen`. It breaks P128, and version 9 does not have it.

**Who found it.** One of our testers, who attacked [the fix for an embedded table](bug-save-enters-an-embedded-table.md).

**How it shows.** A type with JSON methods embeds a pointer to terms, which have a map and are stored in full. Its unmarshaler keeps one copy of equal terms. A release takes the pointer off an omitted field of theirs, and reads its nil as 0.

**The cause.** Two readings have the same pointer, so the terms pass for a table that other goroutines may write, and that fix leaves such a table alone.

**Why the fix stays.** Without it, an unchanged program that embeds a shared table ends its nodes. This bug takes interning and a deploy that lacks its `Migrate`. Two readings cannot tell the two programs apart. We built no other fix.

**Test.** The tester's script, which was expected to fail. It went with [the old writer](../../decisions/181-the-runtime-writes-values.md).

**The way out.** Do not intern in an unmarshaler, or add a `Migrate`.
