# An export gave up when its node restarted

`export_gives_up_at_a_restart`. Fixed.

**Who found it.** An independent tester.

**How it showed.** `export` and `send-all` exited 3 at once, with a minute of `--timeout` left.

**The cause.** Silence was taken for a wrong address, at every page.

**The fix.** Once a node has answered the command, it keeps trying for `--timeout`. It [notices](bug-export-mixes-two-histories.md) if another cluster has come up there.

**Test.** `TestAnExportOutlastsItsNodesRestart`.

**Cost.** None.
