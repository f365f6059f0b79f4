package admission

import "sync/atomic"

// broadcast wakes all who listen, and costs one load if nobody does. The zero value is ready.
//
// A listener takes the channel first and looks at its condition afterwards, and a notifier
// changes that first. So no change goes unseen.
type broadcast struct{ next atomic.Pointer[chan struct{}] }

// listen returns a channel that the next notify closes. For a nil broadcast it is never ready.
func (b *broadcast) listen() <-chan struct{} {
	for b != nil {
		if next := b.next.Load(); next != nil {
			return *next
		}
		b.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
	return nil
}

func (b *broadcast) notify() {
	if b.next.Load() != nil {
		if next := b.next.Swap(nil); next != nil {
			close(*next)
		}
	}
}
