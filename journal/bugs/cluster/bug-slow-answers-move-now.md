# Slow answers hide a wrong clock from a turn

`slow_answers_move_now`. **Open; no fix is possible.** It was left by [`slow_answer_hides_clock_error`](../calls/bug-slow-answer-hides-clock-error.md).

**How it shows.** Round trips take 3.2 s, and a host's clock is 3 s behind the other two. `Turn.Now` is 3 s behind too, so a delay that is counted from it ends up to 3 s early by the right clocks.
No timer fires before the time that it was set for. It takes both a wrong clock and slow links, and the error is at most a round trip, which is under 4 s for any answer that counts.

**Why it cannot be fixed.** A peer read its clock at some time between the question and the answer. A node whose clock is right and whose questions are slow sees exactly what one sees
whose clock is 3 s behind and whose answers are slow. Whatever time it gives its turns is at least 1.5 s off in one of the two. `TestBugSlowAnswersMoveNow` holds one result against both.

**Not taken.** To count delays from the latest time that the answers allow would make none short. But a timer would then no longer be due at `Now` plus its delay, as `SetTimer` promises, even between sound clocks.
