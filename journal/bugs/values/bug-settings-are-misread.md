# Settings as people type them were taken for something else

`settings_are_misread`. Fixed.

**Who found it.** A review.

**How it showed.** `--id $ID --dry-run` with that variable unset was a real run. A `--data` with a line end, quotes or `~` named a new, empty folder. `0,5G` was 5 GB, and `010` was 8. A list's second line and a second YAML document were ignored. A key with a file's CR named another actor, so `erase` erased nothing.

**Cause.** Each value went straight to its library's parser.

**Fix.** `program.ReadAsTyped` wraps every flag of the node and the command once, by its type, and the command line, variables and the file all pass through it. What has one meaning is understood, and the rest is refused with its cause. Paths are never mended, since a node may have its data in a folder of that very name. An application's own flags and users' keys are left alone, but for a key with a CR or a byte-order mark that no actor has.

**Test.** `TestSettle`, `TestWhatAScriptGetsWrongIsRefused`, `TestAKeyWithAFilesLineEndIsRefused`, and those of `internal/base/setting`.

**Cost.** A node with such a setting does not start until that is corrected. The connector reads its file's values by the same rules: `TestValuesAndSecretsAreReadAsTyped`.
