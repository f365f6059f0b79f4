package host

// A mailbox of at least lookAheadFrom jobs has the first lookAheadJobs looked up beforehand, whenever half as many have had their turns.
const lookAheadFrom, lookAheadJobs = 64, 512

// lookAhead is for the worker: see [journal.LookAhead].
func (a *activation) lookAhead() {
	from, jobs := lookAheadFrom, lookAheadJobs
	if a.shard.Eager {
		from, jobs = 1, 3
	}
	if a.sinceLookAhead++; int(a.sinceLookAhead) < jobs/2 {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	n := min(a.mailbox.length, jobs)
	if n < from {
		a.sinceLookAhead -= int16(from)
		return
	}
	ahead := a.journal.LookAhead(n)
	a.sinceLookAhead = int16(jobs-n) / 2
	for j := a.mailbox.first; n > 0; j, n = j.next, n-1 {
		if j.kind == sendJob {
			ahead.AddID(j.id)
		} else if j.kind == mailJob && j.number == 1 {
			ahead.AddSender(j.from)
		}
	}
	a.shard.workers.all.Go(ahead.Run)
}
