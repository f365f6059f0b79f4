package client

import "slices"

// ownAttempts numbers a call's attempts that may have taken its turn. Only the attempt in flight uses it.
type ownAttempts []uint64

// note takes in an attempt's outcome. To a node each retry is a duplicate, but to the caller only another call's copy makes one.
func (own *ownAttempts) note(number uint64, o *outcome) {
	if o.uncertain {
		*own = append(*own, number)
	} else if slices.Contains(*own, o.ack.TakenIn) {
		o.ack.Duplicate = false
	}
}
