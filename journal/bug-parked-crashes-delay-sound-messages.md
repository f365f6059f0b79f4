# Retries of parked crashes delay sound messages

`parked_crashes_delay_sound_messages`. **Open.** It breaks P22 and P70, and loses nothing. Earlier releases have it too.

**Who found it.** One of our testers.

**How it shows.** With 100 timers parked for ending the process, and a `Setup` of 1 s, a restart made sound timers of that handler up to 33 s late.

**The cause.** By reading: a call that is known to crash shares a sandbox with sound ones, which then wait behind a start of the program for each.

**The fix left to try.** Rehearse such calls in a sandbox of their own, one or two at a time.

**Test.** `test/bugs/real/parked_crashes_delay_sound_messages/run.py`, expected to fail.
