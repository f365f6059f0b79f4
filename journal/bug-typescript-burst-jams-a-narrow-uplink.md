# A burst from the TypeScript client jams a narrow uplink

`typescript_burst_jams_a_narrow_uplink`. **Open.**

**Who found it.** One of our testers.

**How it showed.** At `379c13b`, of 6,000 small sends begun together over 1 Mbit/s with TLS, under 1,500 were acknowledged in 100 s, and hardly any after the first 30. Kept to 100 at a time, all took 41 s.

**The cause,** by reading. The client widens its window by what the node says of its own queue, and so also while the wait is on the link. Attempts are then cut off, and each costs a new handshake.

**The fix.** There is none for the window yet. It should narrow when an attempt is cut off. Other fixes have since given attempts more time, and the script has held once, so it may now take a larger burst.

**Test.** `test/bugs/real/typescript_burst_jams_a_narrow_uplink/run.py`, which is expected to fail.
