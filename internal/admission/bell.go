package admission

import "sync/atomic"

// bell wakes all who listen, and costs one load if nobody does. The zero value is ready.
//
// A listener takes the channel first and looks at its condition afterwards, and a ringer
// changes that first. So no change goes unseen.
type bell struct{ next atomic.Pointer[chan struct{}] }

// listen returns a channel that the next ring closes. A nil bell never rings.
func (b *bell) listen() <-chan struct{} {
	for b != nil {
		if next := b.next.Load(); next != nil {
			return *next
		}
		b.next.CompareAndSwap(nil, new(make(chan struct{})))
	}
	return nil
}

func (b *bell) ring() {
	if b.next.Load() != nil {
		if next := b.next.Swap(nil); next != nil {
			close(*next)
		}
	}
}
