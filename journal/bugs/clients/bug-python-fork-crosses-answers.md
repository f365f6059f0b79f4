# After a fork, one Python process got the other's answers

`python_fork_crosses_answers`. A client was used and then forked, as under gunicorn's `--preload`. Sends that the actor refused were
acknowledged, and the other way round.

**Cause.** The processes shared the idle connections, and each took whichever answer came. A child also inherited held locks, places in
lines, messages in doubt, and the stream of an open watch.

**Fix.** All of that hangs from one object, which is looked up by process on each call (`_process.py`). A child makes its own and never touches
its parent's. It keeps only the cluster's id. A watch that finds itself in a child connects anew.

**Test.** `test_a_child_shares_no_connection_line_or_watch`.

**Cost.** A `getpid` for each call, not measured. A child learns the routes again. It is a sender of its own, so its messages are not ordered after those that its parent has in doubt.

**Attacked.** Read, and the first case run again. Nothing was found.
