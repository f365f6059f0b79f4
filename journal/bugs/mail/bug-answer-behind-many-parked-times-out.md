# An answer behind parked mail timed out, if thousands of routes had failed

`answer_behind_many_parked_times_out`. Fixed from cluster version 7.

**Who found it.** One of our testers.

**How it showed.** On nodes of 256 MiB, one message was parked from each of 24,000 senders. Of 60 questions to those senders, all answered at once, 12 got `ErrTimeout`.

**The cause.** [An inquiry](bug-answer-behind-a-parked-one-times-out.md) names the answers that wait, but it came after a back-off. A route for which there is no memory is forgotten instead, and begins again with a delivery. So it never inquired.

**The fix.** A route whose delivery fails inquires at once, if it may have answers that it has not named. That inquiry does not wait for credit, since the route would be forgotten there too.

**Test.** `TestBugAnswerBehindManyParkedTimesOut`. On real nodes none of the 60 timed out, in one run.

**Cost.** A forgotten route that has an answer, or more mail than one delivery, reads all its mail from the disk at every try, about every 3 s, and inquires about it. So that this is no write each time, a time-out
is put off only by five minutes or more, and answers are named again every 15 minutes, not 20.
