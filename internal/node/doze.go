package node

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/wake"
)

// Whenever a goroutine wakes and Go has a processor to spare, it wakes a second
// thread in case there is more to do. In a node at rest there never is, and those threads
// were a third of its cost. So such a node dozes: it has only one processor.
//
// Few requests can still be much work, as can a copy or a compaction. So the
// others are back not only when the rest ends, but whenever the one is half used.

// Processors are those on which the process's goroutines run.
type Processors interface {
	// Used is for how long they have worked, together.
	Used() time.Duration
	// KeepOne gives up the others until restore is called.
	KeepOne() (restore func())
}

// doze keeps the node on one processor whenever that is plenty, until rouse is called.
func (l *life) doze(ctx context.Context) (rouse func()) {
	ctx, cancel := context.WithCancel(ctx)
	var dozing sync.WaitGroup
	if p := l.cfg.Processors; p != nil {
		dozing.Go(func() {
			for again := true; again; again = wake.After(ctx, spell) {
				restore := p.KeepOne()
				l.awaitBusy(ctx, p)
				restore()
			}
		})
	}
	return func() {
		cancel()
		dozing.Wait()
	}
}

func (l *life) awaitBusy(ctx context.Context, p Processors) {
	for before := p.Used(); wake.After(ctx, l.cfg.Env.Pulse.Until(rouseWithin)); {
		used := p.Used()
		if used-before > rouseWithin/2 {
			return
		}
		before = used
	}
}
