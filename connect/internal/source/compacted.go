package source

import (
	"context"
	"errors"
	"slices"
	"time"
)

// The next owner of a compacted partition may find records gone that this member holds, and apply their keys' later ones. So
// here a member sends only while its group cannot have given it up, and drops what it holds when it loses a partition.
// A request that a node has already taken is beyond its reach.

// lease is less than the group's session time-out.
const lease = 4 * time.Second

func (o *offsets) renewLease(ctx context.Context) {
	until := time.Now().Add(lease)
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	if o.compacted && o.stillMember(ctx, o.group()) == nil {
		o.keelhaul.SendUntil(until)
	}
}

// holds reports whether a record of some partitions has been read, and has had no answer.
func (o *offsets) holds(partitions map[string][]int32) bool {
	return slices.ContainsFunc(partitions[string(o.Topic)], func(number int32) bool { return o.partition(number).firstUnanswered() != nil })
}

// errLeftBehind ends a run, which alone makes its client drop what it holds.
var errLeftBehind = errors.New("a partition has moved to another connector, which may pass records that are still held here if the topic has been compacted")

// mayHold fails if records that have just been added to a partition must not be sent.
func (o *offsets) mayHold(p *partition) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.compacted && !p.owned {
		return errLeftBehind
	}
	return nil
}
