package host

import "slices"

// orderBuffer is what one actor holds for the sake of its clients' order: the jobs that wait for
// predecessors (after.go), the links that repeats have left (links.go), and the messages that are kept (kept.go).
//
// The zero value is empty, as it is for most actors. The activation's lock guards it.
type orderBuffer struct {
	count     int32              // of waits and links, and one for all that is kept. While there are any, the actor stays active
	postponed map[string][]*wait // by the id that they wait for
	copies    map[string][]*wait // the same, by their jobs' own ids
	links     map[string][]*link // by the id that was repeated
	kept      *keptSends
}

func (b *orderBuffer) add(w *wait) {
	if b.postponed == nil {
		b.postponed, b.copies = map[string][]*wait{}, map[string][]*wait{}
	}
	b.postponed[w.id] = append(b.postponed[w.id], w)
	b.copies[w.job.id] = append(b.copies[w.job.id], w)
	b.count++
	w.job.setAside(+1)
}

func (b *orderBuffer) has(w *wait) bool { return slices.Contains(b.postponed[w.id], w) }

// stopWaiting reports false if the wait was over already.
func (b *orderBuffer) stopWaiting(w *wait) bool {
	if !remove(b.postponed, w.id, w) {
		return false
	}
	b.forget(w)
	return true
}

// recall returns the jobs that wait for id to a mailbox.
func (b *orderBuffer) recall(id string, to *mailbox) {
	waits := b.postponed[id]
	delete(b.postponed, id)
	for _, w := range waits {
		b.forget(w)
		to.recall(w.job)
	}
}

// recallCopies returns the jobs that have id themselves, and are repeats from now on.
// They go first, to leave their links before anything that comes after id is screened.
func (b *orderBuffer) recallCopies(id string, to *mailbox) {
	var jobs jobList
	for _, w := range slices.Clone(b.copies[id]) {
		b.stopWaiting(w)
		jobs.push(w.job)
	}
	to.recallFirst(jobs)
}

// drain returns all jobs to a mailbox, and forgets the rest.
func (b *orderBuffer) drain(to *mailbox) {
	for id := range b.postponed {
		b.recall(id, to)
	}
	for id, links := range b.links {
		for _, l := range slices.Clone(links) {
			b.dropLink(id, l)
		}
	}
	b.dropKept(true)
}

func (b *orderBuffer) forget(w *wait) {
	remove(b.copies, w.job.id, w)
	w.expiry.Stop()
	w.job.setAside(-1)
	b.countDown()
}

func (b *orderBuffer) countDown() {
	b.count--
	if b.count == 0 {
		*b = orderBuffer{}
	}
}

func (b *orderBuffer) addLink(id string, l *link) {
	if b.links == nil {
		b.links = map[string][]*link{}
	}
	b.links[id] = append(b.links[id], l)
	b.count++
}

func (b *orderBuffer) dropLink(id string, l *link) {
	if !remove(b.links, id, l) {
		return
	}
	l.expiry.Stop()
	l.client.postponed.Add(-int64(l.held.Bytes()))
	l.held.Release()
	b.countDown()
}

// breakCycle frees a job that a link has made to wait for its own successor, now that w closes the
// circle. In the chain A, B, C, A, the repeat's link is to C, but B comes after the first copy.
func (b *orderBuffer) breakCycle(w *wait) (freed *job) {
	if len(b.links) == 0 {
		return nil
	}
	seen := map[string]bool{}
	var search func(at, linked *wait) *wait
	search = func(at, linked *wait) *wait {
		if at.linked {
			linked = at
		}
		if at.job.id == w.id {
			return linked
		} else if seen[at.job.id] {
			return nil
		}
		seen[at.job.id] = true
		for _, next := range b.postponed[at.job.id] {
			if found := search(next, linked); found != nil {
				return found
			}
		}
		return nil
	}
	found := search(w, nil)
	if found == nil {
		return nil
	}
	b.stopWaiting(found)
	found.job.linked = found.job.linked[1:]
	return found.job
}

func (b *orderBuffer) beginKeeping(kept *keptSends) {
	b.kept = kept
	b.count++
}

// dropKept forgets them all, or those that have not been retried since the last call.
func (b *orderBuffer) dropKept(all bool) {
	if b.kept != nil {
		b.kept.age(all)
		b.kept.expiry.Reset(keepFor)
		b.reviewKept()
	}
}

func (b *orderBuffer) reviewKept() {
	if len(b.kept.orders) == 0 {
		b.kept.close()
		b.kept = nil
		b.countDown()
	}
}

// remove takes an item out of one of a map's lists, and reports whether it was there.
func remove[T comparable](lists map[string][]T, key string, item T) bool {
	list := lists[key]
	i := slices.Index(list, item)
	if i < 0 {
		return false
	}
	lists[key] = slices.Delete(list, i, i+1)
	if len(list) == 1 {
		delete(lists, key)
	}
	return true
}
