# An old host read a value from after its conversion

**Who found it.** An independent tester, as `old_host_misreads_a_converted_value`.

**How it showed.** A rate went from `*int`, where nil is 25%, to `int`, with a `Convert`. Old hosts took the new release's 0 for nil, and `schema check` called the way back safe.

**The cause.** A reader looked for the writer's earlier forms only among its own earlier ones, and never asked whether its present type was one of them.

**The fix.** A value waits for a reader that its writer converts from, and the gate says so. It is the first case of [303](../../decisions/303-stored-values-attacked.md); [313](../../decisions/313-checking-the-fixes-of-convert.md) has its relatives.

**Test.** `TestConvertedValueWaitsForAReleaseFromBeforeItsConversion`, `TestConvertedValueWaitsForARelativeOfTheEarlierType`, and the generated pairs.

**Cost.** A release from before a `Convert` waits for all that the new one has saved, as the manual says.
