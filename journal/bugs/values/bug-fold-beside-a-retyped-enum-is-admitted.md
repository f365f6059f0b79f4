# A fold was admitted if it also retyped an enum

**Who found it.** An independent tester, as `fold_beside_a_retyped_enum_is_admitted`.

**How it showed.** A `Convert` folded a tax into the cents, and its old type had its own copy of an enum. It was admitted without `SameMeaning`, and after a rollback a bill of 1,200 was answered as 1,440.

**The cause.** [The rule for such a `Convert`](bug-releases-with-one-schema-are-confused.md) passed over any that retyped a word.

**The fix.** It passes over one only if its old type has just the stored fields of the new one, or of the earlier release.
A first attempt lacked that second case, and refused a rollback over a retype and a new field.

**Test.** `TestRetypedWordExcusesNoFold`.

**Cost.** Such a fold needs a new stored name or the declaration, like any other. That rollback may still be refused if the record has an even older schema, with fewer fields.
