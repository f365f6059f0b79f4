# Checking the fixes of Convert

Reading `convertsFrom` and `supersededBy` suggested three silent misreadings, and a test showed each.

1. After a rollback, the old type gains a field. It then fitted no earlier form exactly, and read converted values. It is now enough that it is nearer to an earlier form.
2. A release from before a folded field read converted values whose new fields were blank. A reader that lacks a present field now waits.
3. A struct within the earlier type gains two fields, and the present type one. The reader no longer matches its earlier form to the writer's, and converted again.
   To ignore gained fields in the match might mend it, but might also pass over a form that is needed, so that was not tried.

A wrong guess: that an omitted enum with a named zero would now be refused by its own release. All 23 shapes came back.

## The third is now refused

The schemas do not say whether the reader's earlier form is the writer's, grown, or another one. They do show that one of the writer's conversions matches none of the reader's.
If so, and an earlier form would take the value, `mayRepeat` refuses the deploy, and the value waits. A form that is just like the writer's still reads, unless the unmatched one could have grown into it and the present form fits too.

We could have demanded that both readings agree. But the gate would not see that coming, and the program would learn of it from waiting actors.
The price is that such a program must give its old type a copy of the struct as it was, or add a `Convert` from the writer's type. A test has both.

## What journal 303 left

| Case | Result |
| --- | --- |
| A rollback over a folded field, and a deleted `Convert` between types with the same stored fields | Both shown. Open as `releases_with_one_schema_are_confused`: a sound release has the very same schema. |
| Its cases 1 and 4, for old values | Both shown. Open as `old_value_is_misread`. |
| An omitted old zero of an array with a text | Shown, and open with those. To refuse it would make every omitted identifier of that kind wait at the upgrade. |
| The same of a library's struct | Not tried, and listed as suspected. |
