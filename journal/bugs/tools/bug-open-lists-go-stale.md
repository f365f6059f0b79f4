# The console's lists went stale

`open_lists_go_stale`. Fixed.

**Who found it.** An independent tester.

**How it showed.** Calls showed old errors and ended calls, and after a restore lacked newly held ones. Parked never changed. Calls and Actors kept an outage's error after it.

**Cause.** Parked and Actors were read once, and Calls only when a count changed, so that no redraw would take a button away.

**Fix.** Redraws now keep buttons, and all lists are read again every second while they are visible. What an order did is told above its list. A row takes one order at a time, so a double click retries once. A search empties the other searches' fields, which it ignores. "Go to" drops a pasted space, unless a key has it. A call's error wraps on its actor's page.

**Test.** `TestOpenListsFollowTheCluster` and `TestConsoleInUse`, in Chromium.

**Cost.** A visible Calls or Parked page reads two lists of all shards, at most once a second. An index's total is counted once, and shown with its time.
