package journal

import (
	"cmp"
	"runtime"
	"sync"
)

// answers tells those who wait for entries what became of them, one entry at a time and in order.
//
// To answer a turn costs about as much as to apply it. So a large entry is answered on a
// goroutine of its own, while the applier goes on to the next. A small one is not worth the wait for that.
// The queue needs no limit, since a host counts a turn against its memory until it is answered.
type answers struct {
	mu    sync.Mutex
	queue []*batch
	busy  bool // somebody is working through it
}

// fewAnswers is how many turns the applier answers itself.
const fewAnswers = 16

func (a *answers) add(b *batch) {
	a.mu.Lock()
	busy := a.busy
	if a.busy = true; busy {
		a.queue = append(a.queue, b)
	}
	a.mu.Unlock()
	switch {
	case busy:
	case b.turns <= fewAnswers:
		a.work(b)
	default:
		go func() {
			growStack()
			a.work(b)
		}()
	}
}

// growStack gives a new goroutine the stack that answering needs. Go would otherwise double that
// several times from deep within, and walk all of its frames each time.
//
//go:noinline
func growStack() {
	var room [10 << 10]byte
	runtime.KeepAlive(&room)
}

func (a *answers) work(b *batch) {
	for ; b != nil; b = a.next() {
		b.answer()
	}
}

func (a *answers) next() (b *batch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.busy = len(a.queue) > 0; a.busy {
		b = a.queue[0]
		a.queue[0], a.queue = nil, a.queue[1:]
	}
	return b
}

func (b *batch) answer() {
	v, first := b.verdict, 0
	for _, p := range b.parts {
		err := v.Rejected
		for i := 0; v.Turns != nil && i < len(p.turns); i++ {
			err = cmp.Or(err, v.Turns[first+i])
		}
		first += len(p.turns)
		if t := p.of.times; t != nil {
			t.Proposed, t.Committed, t.Applied = b.proposed, v.began, b.applied
		}
		p.settle(err)
	}
	for _, done := range b.awaited {
		done <- v.Meta
	}
}
