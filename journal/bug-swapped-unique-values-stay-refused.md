# Two rows that swapped unique values stayed refused

`swapped_unique_values_stay_refused`.

**Who found it.** An independent tester.

**How it showed.** Two actors swapped values by way of a third, while the sink was away. Both rows kept their old states.

**The cause.** The sink gets only the latest states, and each clashed with the other's old row.

**The fix.** Rows that have clashed are given the state `{}`, and then their new ones. That is undone unless all get through. To delete them instead would have set off users' `ON DELETE CASCADE`.

**What is left.** Such rows still wait, and are reported, if they are of different parts, if the table takes no `{}`, if a foreign key would follow the update, or if the server cannot try all of the table's waiting rows in 5 s.

**Test.** `TestRowsThatSwapUniqueValuesAreWritten`. `TestBugSwapInAStrictTableStaysRefused` is expected to fail.

**Cost.** A user's trigger sees the `{}`. No other transaction does.
