# A sql.Null hid a new field of a sealed type

**Who found it.** An independent tester, as `sql_null_hides_a_sealed_types_fields`.

**How it showed.** A `ByMethods` type had a `sql.Null[Address]`. The address gained a field, the gate admitted that under the same form name, and old hosts erased it.

**The cause.** The hash of a sealed type's fields names the standard library's types without their arguments.

**The fix.** [The gate's record](bug-retyped-word-passes-every-check.md) keeps a second hash, which has them. The stored hash stays, since earlier nodes and values go by it.

**Test.** `TestVerdictsOnTypesWithMethods`.

**Cost.** None.

**What is left.** The gate knows only the types of releases that have run at cluster version 12, or that a file of schemas was updated with. What lies behind an interface is in neither hash.
