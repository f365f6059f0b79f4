package client

// A call that has failed, as at a busy node, leaves a gap in its line, if later ones are in flight. Those wait for it at the
// host, and hold up every batch that they are in. Such batches soon fill the window, which the refusal has just narrowed.
// So what fills a gap waits for neither the window nor the pace. It still backs off, and is never more than the window once held.

// maxGapRequests takes the place of [maxRetryRequests] for those.
const maxGapRequests = 8

// gap returns how many of the line's next calls fill one.
func (l *line) gap() (calls int) {
	if l.inFlight == 0 {
		return 0
	}
	k := l.sendable()
	for k != nil && !k.inFlight && k.attempts > 0 {
		k, calls = k.next, calls+1
	}
	if k == nil || !k.inFlight {
		return 0
	}
	return calls
}

// noteGap has a line's gap filled at the next dispatch. The line keeps any place that it has in turn.
func (d *dispatcher) noteGap(l *line) {
	if l.gapNoted || l.gap() == 0 {
		return
	}
	if sh := d.routing.find(l.slice); !sh.breaker.open {
		sh.sender.gaps, l.gapNoted = append(sh.sender.gaps, l), true
		d.stir(sh.sender)
	}
}

func (s *sender) takeGaps(b *batch) {
	for len(s.gaps) > 0 && !b.full() && s.retryRequests < maxGapRequests {
		if l := s.gaps[0]; l.gap() > 0 {
			b.add(l, len(b.calls)+l.gap())
		} else {
			pop(&s.gaps).gapNoted = false
		}
	}
}
