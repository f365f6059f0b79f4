# Four hangs barred all messages of their kind until a restart

`hung_bars_sound_messages`

**How it showed.** After four messages had hung on an actor, its clients got 500 for sound ones, and other actors' mail was parked.

**Cause, fix and cost.** See [one_hang_bars_message](../handlers/bug-one-hang-bars-message.md).

**Test.** `TestBugHungBarsSoundMessages`.
