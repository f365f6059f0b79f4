package client

import "slices"

// ownAttempts numbers a call's attempts that may have taken its turn. Only the attempt in flight uses it.
type ownAttempts []uint64

// note takes in an attempt's outcome. To a node each retry is a duplicate, but to the caller only another call's copy makes one.
func (own *ownAttempts) note(number uint64, o *outcome) {
	if o.uncertain {
		*own = append(*own, number)
	} else if o.ack.TakenIn == number || slices.Contains(*own, o.ack.TakenIn) {
		o.ack.Duplicate = false
	}
}

// creditTurns has each call hear whether its own attempts took its turn. If a batch has a message
// twice, either copy may have taken it, and the attempt is the first call's.
func creditTurns(number uint64, calls []*call, outcomes []outcome) {
	for i, k := range calls {
		o, first := &outcomes[i], i
		if k.repeat {
			first = slices.IndexFunc(calls, func(other *call) bool { return other.hash == k.hash })
		}
		if first == i {
			k.own.note(number, o)
		} else if earlier := &outcomes[first]; o.err == nil && (earlier.err == nil || earlier.uncertain) {
			o.ack.Duplicate = true
		}
	}
}
