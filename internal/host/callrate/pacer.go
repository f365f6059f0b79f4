package callrate

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// lateness is for how long after its time a permit may be used. The permits are spaced
	// so that a second and this together have no more than the rate.
	lateness = 50 * time.Millisecond
	// longestStretch is how much of a schedule a node takes at once, unless one permit needs more.
	longestStretch = 25 * time.Millisecond
	askTimeout     = time.Second
	askAgainAfter  = 100 * time.Millisecond
)

// Config is what a [Pacer] needs.
type Config struct {
	Self ident.Node
	// Members lists those that are alive. Unless shared is true, some cannot be keepers,
	// and each node keeps to an equal part of the rate by itself.
	Members func() (alive []ident.Node, shared bool)
	// Own are this node's schedules, and Ask reaches [Schedules.Answer] on another.
	Own *Schedules
	Ask func(ctx context.Context, keeper ident.Node, request []byte) ([]byte, error)
}

// Pacer is the part of a node that makes calls.
type Pacer struct {
	Config
	grants sync.Map // of *grant, by service
}

// NewPacer makes one that has no permits yet.
func NewPacer(c Config) *Pacer { return &Pacer{Config: c} }

// grant is the permits that a node has for one service.
type grant struct {
	line    chan struct{} // held by the attempt that is next; guards the rest
	keeper  ident.Node
	next    time.Time // of the first that is left
	spacing time.Duration
	left    int
	used    int // of the last stretch
}

// Await waits until an attempt at a service may begin. It reports false if ctx ends first.
func (p *Pacer) Await(ctx context.Context, service string, perSecond int) bool {
	found, ok := p.grants.Load(service)
	if !ok {
		found, _ = p.grants.LoadOrStore(service, &grant{line: make(chan struct{}, 1)})
	}
	g := found.(*grant)
	select {
	case g.line <- struct{}{}:
		defer func() { <-g.line }()
	case <-ctx.Done():
		return false
	}
	for ctx.Err() == nil {
		if g.left == 0 {
			p.renew(ctx, g, service, perSecond)
		} else if p.use(ctx, g, service) {
			return true
		}
	}
	return false
}

// use waits for a grant's next permit, and reports whether that was still good.
func (p *Pacer) use(ctx context.Context, g *grant, service string) bool {
	wait := time.Until(g.next)
	if wait > 0 && !wake.After(ctx, wait) {
		return false
	}
	if wait > longestStretch {
		if keeper, _ := p.keeperOf(service); keeper != g.keeper { // whose schedule lacks these permits
			g.left = 0
			return false
		}
	}
	good := time.Since(g.next) <= lateness
	g.next, g.left = g.next.Add(g.spacing), g.left-1
	if good {
		g.used++
	}
	return good
}

// renew asks for twice as many permits as the node has just used. After a lull it asks for one, so that few are wasted.
func (p *Pacer) renew(ctx context.Context, g *grant, service string, perSecond int) {
	keeper, parts := p.keeperOf(service)
	spacing := (time.Second+lateness)*time.Duration(parts)/time.Duration(perSecond) + 1
	permits := 1
	if time.Since(g.next) <= lateness {
		permits = max(min(2*g.used, int(longestStretch/spacing)), 1)
	}
	wait, ok := p.reserve(ctx, keeper, service, time.Duration(permits)*spacing)
	if !ok {
		wake.After(ctx, askAgainAfter)
		return
	}
	g.keeper, g.next, g.spacing, g.left, g.used = keeper, time.Now().Add(wait), spacing, permits, 0
}

func (p *Pacer) reserve(ctx context.Context, keeper ident.Node, service string, d time.Duration) (time.Duration, bool) {
	if keeper == p.Self {
		return p.Own.reserve(service, d), true
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	answer, err := p.Ask(ctx, keeper, append(binary.AppendUvarint(nil, uint64(d)), service...))
	wait, n := binary.Uvarint(answer)
	return time.Duration(wait), err == nil && n > 0
}

// keeperOf also says among how many keepers the rate is divided.
func (p *Pacer) keeperOf(service string) (keeper ident.Node, parts int) {
	alive, shared := p.Members()
	if !shared || len(alive) == 0 {
		return p.Self, max(len(alive), 1)
	}
	name := sha256.Sum256([]byte(service))
	salt, highest := binary.BigEndian.Uint64(name[:]), uint64(0)
	for _, n := range alive {
		if score := uint64(n) ^ salt; score >= highest { // ids are random
			keeper, highest = n, score
		}
	}
	return keeper, 1
}
