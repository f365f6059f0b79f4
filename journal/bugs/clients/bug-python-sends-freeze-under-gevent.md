# Python sends froze a process under gevent

`python_sends_freeze_under_gevent`. It was in no release.

**Who found it.** One of our testers, who attacked [the fix for interrupted sends](bug-interrupted-python-send-hangs.md).

**How it showed.** A program imported `keelhaul` before gevent patched the library, as `gunicorn --preload` does. Two sends at once then froze it.

**The cause.** That fix had senders wait on a `SimpleQueue`, and bound the name at import. The real one blocks the only thread.

**The fix.** The name is looked up at each use. So it is where a watch asks for its start, which had the same mistake.

**Test.** `test_callers_wait_on_the_queue_that_gevent_has_put_in_place`. It stands in for gevent, which only the tester's script runs.

**Cost.** None.
