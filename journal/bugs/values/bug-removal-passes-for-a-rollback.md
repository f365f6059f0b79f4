# A release that removes a field or a message passes for a rollback

**Who found it.** A review, as `removal_passes_for_a_rollback`. It is in the fault model.

**How it shows.** Release 2 adds a field or a message, and release 3 removes it by mistake. It is admitted with a warning, and the values wait. None is lost or misread.

**Why no node can do better.** In another past, release 2 charges wrongly, and its commit is reverted on purpose. The source, the executable, the record and every stored value are the same in both.
The one should be refused and the other must be admitted, so neither a list of builds nor a census of values can decide. A message that is retired on purpose, with timers left, is the same.

`schema check --file` has the order of the commits, and refuses the lost field. `schema check --url` fails for either if a value would wait, or if its sample was not of all.

**Test.** `internal/values/gate/bug_removal_passes_for_a_rollback_test.go`, which is expected to fail.
