# Two rows that swapped unique values stayed refused

`swapped_unique_values_stay_refused`.

**Who found it.** An independent tester.

**How it showed.** Two actors swapped values by way of a third, while the sink was away. Both rows kept their old states.

**The cause.** The sink gets only the latest states, and each clashed with the other's old row.

**The fix.** Rows that have clashed are given the state `{}`, and then their new ones. That is undone unless all get through. To delete them instead would have set off users' `ON DELETE CASCADE`.
So they are deleted and written again only if the table takes no `{}`, and has no trigger, rule, plain column or foreign key of the user's that a deletion would touch.
Having a part try other parts' waiting rows with its own was undone: it locked their rows, left their cursors marked, and missed a cycle beside 3,000 refused rows.

**What is left.** Such rows still wait, and are reported, if they are of different parts (`swap_across_parts_stays_refused`), if the table takes no `{}` and has one of those, if a line of refused rows takes over 1 s to set aside, if a foreign key would follow the update, or if the server cannot try all of the table's waiting rows in 5 s.

**Test.** `TestRowsThatSwapUniqueValuesAreWritten`, and those of `connect/test/swap_test.go`. `TestBugSwapInAStrictTableStaysRefused` and `TestBugSwapAcrossPartsStaysRefused` are expected to fail.

**Cost.** A user's trigger sees the `{}`. No other transaction does. A part's page can wait up to 5 s for another part that is trying one of its refused rows.
