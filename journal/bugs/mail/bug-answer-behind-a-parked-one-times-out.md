# An answer behind parked mail lost to its time-out

`answer_behind_a_parked_one_times_out`. Fixed from cluster version 7.

**Who found it.** A test, written with [the fix for parked answers](../values/bug-parked-answer-loses-to-timeout.md).

**How it showed.** An actor answered two questions at once. The first answer's sequel panicked, and was parked. The second sequel got `ErrTimeout`, and its answer was later dropped.

**The cause.** The second answer may not overtake the first, so it stayed in its sender's outbox. The asker knew nothing of it.

**The fix.** A route whose mail has failed sends an [inquiry](bug-parked-mail-is-resent-for-ever.md), which names the answers that wait, however far back they are. The asker puts their time-outs off by an hour, and is reminded every 15 minutes. A new answer cuts the route's back-off short. At first it did so only once the mail ahead was parked, and on real nodes one answer in 60 still lost to a time-out of 2 s. `actortest` keeps the time-out off too.

Two other ways were rejected. To hand the answer over at its time-out would break the order of mail. To call the time-out off for good would leave the sequel waiting for ever, if a forced recovery then took the answer from its sender.

**Tests.** `TestBugAnswerBehindAParkedOneTimesOut`, in `internal/host` and in `actortest`; `TestAnswerFarBehindParkedMailKeepsItsPlace`; `TestAnswersBehindFailingMailKeepTheirPlaces`; `TestTimeoutComesIfAnAnswerBehindParkedMailIsLost`.

**Cost.** One write every 15 minutes for each answer that waits. The actor's pending timers show the later time.

**What is left.** The time-out still comes if the asker hears nothing from the other shard for 40 minutes or more, as it would for any answer that cannot be delivered. So it may while the message ahead is in the middle of a slow try.
