# A burst of fatal timers kept sound sends waiting

**Found by** an independent tester: `fatal_timers_stall_sound_sends_in_go`.

**How it showed.** Beside 300 timers that called `log.Fatal`, sound sends to other actors waited for over a minute.

**Cause.** After a crash, sound calls were dealt into groups with the culprits, and all groups queued for two workers.

**Fix.** The calls of a crashed worker are first sorted by their code, in two workers that no search takes. Only a group of one code that crashes is searched call by call.

**Test.** `TestSoundCodeDoesNotWaitForTheSearchAmongFatalCalls`.

**Cost.** A search has up to four workers in place of two, and may take one more round. Sound messages for the fatal handler itself still wait for it.
