# The import dropped whatever lay beside a nested key

`import_drops_all_beside_a_nested_key`. Fixed.

**Who found it.** An independent tester.

**How it showed.** With `--key-field /data/order`, 900 cents beside the order were applied as 0. A message that did have `data` got 400.

**The cause.** Only the pointer's first name was looked at, and that whole member went.

**The fix.** `api.Spare` takes out just the value, and the objects that were there only for it. The import and a node's handlers both use it.

**Test.** `TestOnlyTheKeyAndTheIDAreTakenOut`.

**Cost.** None.
