package host

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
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

	latest map[string]*burst // by type
}

// burst is the actors of one type whose mail or timers found no room at about one time. They count as one claimant:
// once one of them has been slow, the rest wait as plodders do, and so what comes later does not wait for them all.
type burst struct {
	began time.Time
	quick context.Context // ends with that run
	slow  context.CancelFunc
}

func (p *plodders) burstOf(typ string) *burst {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.latest[typ]
	if b == nil || time.Since(b.began) > maxPlaceWait {
		if b = (&burst{began: time.Now()}); p.latest == nil {
			p.latest = map[string]*burst{}
		}
		b.quick, b.slow = context.WithCancel(context.Background())
		p.latest[typ] = b
	}
	return b
}

// waitInLine waits for room in the line that is the job's. It reports false if ctx ends first.
func (a *activation) waitInLine(ctx context.Context, j *job, short shortage) bool {
	sh := a.shard
	if j.kind == sendJob {
		return sh.workspace.wait(ctx, admission.Client, &j.work, &a.working, short)
	} else if !sh.plodders.has(a.actor) {
		if j.burst == nil {
			j.burst = sh.plodders.burstOf(a.typ.Name)
		}
		quick, cancel := context.WithCancel(j.burst.quick)
		defer cancel()
		defer context.AfterFunc(ctx, cancel)()
		if sh.workspace.wait(quick, admission.Promised, &j.work, &a.working, short) {
			return true
		}
	}
	return sh.workspace.wait(ctx, admission.Background, &j.work, &a.working, short)
}

// note takes in how long a run took. An actor counts until the same message is quick.
func (p *plodders) note(j *job, took time.Duration) {
	a, message := j.to.actor, j.message
	p.mu.Lock()
	defer p.mu.Unlock()
	if took <= maxPlaceWait {
		if p.by[a] == message {
			delete(p.by, a)
		}
		return
	} else if j.burst != nil {
		j.burst.slow()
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
