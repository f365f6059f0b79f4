package host

import (
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// maxPlodders bounds what is remembered. One that is forgotten waits as if it had never run.
const maxPlodders = 1024

// plodders are the actors that have kept room in the workspace through a slow run. Their mail and
// timers join the line for room one at a time, so that another actor does not wait for all of them.
// It is apart from the activations, since those with large states are the first to be evicted.
type plodders struct {
	mu sync.Mutex
	by map[ident.Actor]string // the message that was slow
}

// note takes in how long a run took. An actor counts until the same message is quick.
func (p *plodders) note(a ident.Actor, message string, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if took <= maxPlaceWait {
		if p.by[a] == message {
			delete(p.by, a)
		}
		return
	}
	if p.by == nil {
		p.by = map[ident.Actor]string{}
	}
	p.by[a] = strings.Clone(message)
	for other := range p.by {
		if len(p.by) <= maxPlodders {
			break
		}
		delete(p.by, other)
	}
}

func (p *plodders) has(a ident.Actor) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	_, ok := p.by[a]
	return ok
}
