package host

import "runtime"

// maxLanes is how many batches of one shard run at once. Its log could take the turns of no more.
const maxLanes = 8

// runQueue is a shard's activations that have jobs and no lane. The shard's lock guards it.
//
// It is short, since work waits in the admission queue until the processors have time for it.
// So it needs no order but that of arrival.
type runQueue struct {
	first, last *activation
	free        int     // how many more lanes may be shared
	starting    bool    // a lane is on its way to take a batch
	spare       []*lane // that have ended
}

func newRunQueue() runQueue { return runQueue{free: min(runtime.GOMAXPROCS(0), maxLanes)} }

func (q *runQueue) push(a *activation) {
	if q.first == nil {
		q.first = a
	} else {
		q.last.nextReady = a
	}
	q.last = a
}

// take gives a lane its next batch of activations, and gives each its quota. That counts
// no jobs that come later, so a busy actor goes to the back again and again.
// But it counts the postponed, and the batch is then open: later jobs may take their places.
func (q *runQueue) take(l *lane) (jobs int) {
	l.actors, l.firsts, l.open = l.actors[:0], l.firsts[:0], false
	for q.first != nil && q.free > 0 && jobs < batchJobs {
		a := q.first
		if q.first, a.nextReady = a.nextReady, nil; q.first == nil {
			q.last = nil
		}
		a.mu.Lock()
		postponed := len(a.order.copies)
		a.quota, l.open = int16(max(min(a.mailbox.length+postponed, batchJobs-jobs), 1)), l.open || postponed > 0
		if a.mailbox.first != nil {
			l.firsts = append(l.firsts, a.mailbox.first)
		}
		a.mu.Unlock()
		l.actors, jobs = append(l.actors, a), jobs+int(a.quota)
	}
	return jobs
}

// laneToStart returns one if the queue needs it.
func (q *runQueue) laneToStart(sh *shard) *lane {
	if q.first == nil || q.free == 0 || q.starting {
		return nil
	}
	var l *lane
	if n := len(q.spare) - 1; n >= 0 {
		l, q.spare = q.spare[n], q.spare[:n]
	} else {
		l = new(lane)
	}
	q.starting, l.starting, l.shard = true, true, sh
	return l
}

func (q *runQueue) retire(l *lane) {
	l.shard = nil // Go keeps a stopped alarm for a while, which must not keep all the actors
	if len(q.spare) < maxLanes {
		q.spare = append(q.spare, l)
	}
}
