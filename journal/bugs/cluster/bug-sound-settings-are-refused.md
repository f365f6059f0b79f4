# Stricter settings refused sound ones

`sound_settings_are_refused`. Fixed.

**Who found it.** An independent tester.

**How it showed.** YAML's `<<:` was refused, and so was an empty `url:`, even by `keys new`. The advice for a quoted `--data` led to an empty folder. A key that ended in LF made a new actor, and `placement` checked no key. The release before refused the shipped node.yaml, for its `stop-delay`.

**Cause.** [The stricter reader](../values/bug-settings-are-misread.md) walks the file itself, and judged its values as it does the command line's.

**Fix.** Merges are followed. Only an empty `--url` on the command line is refused, and only if a node is to be called. If a mistyped path exists, the error says to move it first. LF is treated as CR is, in `placement` too. The unit sets the delay, by a variable.

**Test.** `TestSettle`, `TestACommandThatCallsNoNodeNeedsNoURL`, `TestAMistypedPathThatExistsIsNotLeftBehind`, `TestAKeyWithAFilesLineEndIsRefused`. The rollback has no test.

**Cost.** The unit's delay outranks one in node.yaml.
