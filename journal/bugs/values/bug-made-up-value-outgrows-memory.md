# A made-up value took all the memory of an unchanged program

**Who found it.** An independent tester, as `made_up_value_outgrows_memory`. No release had it.

**How it showed.** A `ByMethods` type's methods looped from one field to another, in steps of a third. The first upgraded node passed 2 GiB within 13 s of its start.

**The cause.** To catch changed methods, the gate ran them on made-up values, here with a step of 0. After 2 s it stopped waiting, and the goroutine ran on.

**The fix.** The gate no longer gives made-up values to a `ByMethods` type or a `Convert`. We weighed a child process, and did not build it. That would contain a loop or an exit, but not what methods do outside their process, such as storing a token in a vault.

**Test.** `TestGateGivesNoMadeUpValueToMethodsOrConversions`.

**Cost.** [`gate_misses_changed_methods`](bug-changed-methods-misread-their-form.md) and [`releases_with_one_schema_are_confused`](bug-releases-with-one-schema-are-confused.md) were open again in full. The second has since been fixed.
