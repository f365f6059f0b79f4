# Two releases with one schema are taken for each other

**Who found it.** A review, as `releases_with_one_schema_are_confused`. It is open.

**How it showed.** A `Convert` leaves just the stored fields that an earlier build had. After a rollback to that build, or once the `Convert` is deleted, values are read with the wrong meaning.

**The cause.** Nothing that is stored tells that build from a sound later one. See [313](313-checking-the-fixes-of-convert.md).

**Test.** `actortest/bug_releases_with_one_schema_are_confused_test.go`, which is expected to fail.
