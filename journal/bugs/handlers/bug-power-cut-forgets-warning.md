# A loss of power made a node forget which message is fatal

`power_cut_forgets_warning`

**How it showed.** After a fatal message had been contained, all nodes lost power, and its retry killed nodes again.

**Cause.** The history of deaths lay only in a mapped file, which is never synced.

**Fix.** A node also syncs it to `quarantine-history`, as it starts and before it answers a warning.

**Test.** `TestALossOfPowerMakesNoNodeForgetAWarning`.

**Cost.** Two fsyncs for each piece of news, and a file of at most 192 KiB. A slow disk delays the answer, and so the restarted peer's votes for this node. Not measured.

**What is left.** A node that loses power between its own death and its restart may not know of that death. To prevent that, every call would need an fsync. That is [an open bug](bug-untold-death-repeats.md).
