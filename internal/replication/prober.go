package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// prober makes the trials of reach.go, and tells [reach] how they went.
type prober struct {
	self      ident.Node
	every     time.Duration
	peers     func() []ident.Node // in order
	transport *transport.Transport
	clock     *clock
	health    *nodeHealth
	reach     *reach
}

func (p prober) run(ctx context.Context) {
	pause := p.every
	for round := 0; ; round++ {
		select {
		case <-time.After(pause):
		case <-p.reach.asked:
		case <-ctx.Done():
			return
		}
		pause = p.every
		peers := p.peers()
		alone := len(peers) < 2
		next, _ := slices.BinarySearch(peers, p.self) // so that they do not all try the same at once
		if tried := p.reach.choose(peers, next+round); !alone && !p.health.starved.Load() {
			passed := make([]bool, len(tried))
			var trials sync.WaitGroup
			for i, n := range tried {
				trials.Go(func() { passed[i] = p.try(ctx, n) })
			}
			trials.Wait()
			if firstInVain := p.reach.noteRound(tried, passed, p.clock.now()); p.reach.note(tried, passed) || firstInVain {
				pause = tickEvery
			}
		} else {
			p.reach.noteRound(nil, nil, p.clock.now())
		}
	}
}

// try uses a connection of its own, since a lost packet holds up all that follows it.
// It is a direct one: other paths keep a shard going, but its host is better off without.
func (p prober) try(ctx context.Context, n ident.Node) (passed bool) {
	ctx, cancel := context.WithTimeout(ctx, transport.EchoTimeout+3*p.transport.Slack())
	defer cancel()
	conn, err := p.transport.DirectStream(ctx, n, transport.KindEcho)
	if err != nil {
		if p.reach.lacks(n) {
			p.transport.Seek(n)
		}
		return false
	}
	if passed = transport.Echo(ctx, conn); !passed && p.reach.lacks(n) { // the transport knows of a failed dial, but not of this
		p.transport.Shun(n)
	}
	return passed
}
