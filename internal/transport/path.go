package transport

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Two nodes can both be in the majority, and yet one be unable to dial the other. Gossip finds its way
// round such a fault, so it sees nothing wrong and nothing moves. Connections must find their way too:
//
//   - by connection reversal, in which the peer is asked to do the dialling (reverse.go); or
//   - by a tunnel, whose bytes a third node passes on (tunnel.go).
//
// Either yields a connection like any other. The usual handshake runs over it from end to end, so each
// end judges the other's identity, cluster and place as ever, and the watchdog and the checksums cover the
// whole of it. The majority lease goes by gossip alone, so a path gains nobody a lease.
//
// A path is searched for (search.go) only once the direct one has failed, and is left as soon as that works again.

// directEvery is how often the direct path is tried while another is in use.
const directEvery = 3 * time.Second

// path is a way to connect to a peer. A nil path is the direct one.
type path struct {
	via   ident.Node    // the go-between of a tunnel; zero for a reversal
	spare atomic.Uint64 // another that would do, if one is known
}

func (p *path) tunnels() bool { return p != nil && p.via != 0 }

// Gossip is what the transport needs of it to find paths. No method may block.
type Gossip interface {
	// Alive lists the nodes that seem to be.
	Alive() []ident.Node
	// MayRelay reports whether a node may be a go-between. One without a seat passes on no
	// contacts for the lease, and may be stopped without a look at the status.
	MayRelay(ident.Node) bool
	// HeardSince reports whether the node is known to have been running after that time.
	HeardSince(ident.Node, time.Time) bool
	// Signal sends a packet to the node's [Transport.Signalled]. It may be lost, late or repeated.
	Signal(to ident.Node, packet []byte)
	// Admitted reports whether the node is a member. One that is not is never asked to dial, since
	// it is admitted only once it has shown that it can be dialled.
	Admitted(ident.Node) bool
}

// open makes a connection by a path, ready for the handshake with the peer.
func (t *Transport) open(ctx context.Context, p *peer, by *path) (*conn, error) {
	switch {
	case by == nil:
		return t.dial(ctx, p.id)
	case by.tunnels():
		c, err := t.openTunnel(ctx, t.peer(by.via))
		if err != nil { // not wrapped: a go-between that refuses says nothing of the peer
			return nil, fmt.Errorf("no tunnel through node %s: %v", by.via, err)
		}
		return c, nil
	}
	return t.openReversed(ctx, p)
}

// hop is the path to a peer that needs no third node. Tunnels are made of two, so none can loop.
func (p *peer) hop() *path {
	if by := p.path.Load(); !by.tunnels() {
		return by
	}
	return nil
}

// works tries a path.
func (t *Transport) works(ctx context.Context, p *peer, by *path) bool {
	if !by.tunnels() && p.shunned() {
		return false
	}
	c, err := t.connectBy(ctx, p, by, forTrial, 0)
	if err == nil {
		c.Close()
	}
	return err == nil
}

// take has connections to the peer use a path, until it fails or a better one works.
func (t *Transport) take(p *peer, by *path) {
	p.path.Store(by)
	t.greeted(p.id)
	if by.tunnels() {
		t.spawn(func() { t.tend(p, by) })
	}
	t.spawn(func() {
		// The direct path may have failed only because the peer was not yet back from a reboot.
		if t.works(t.ctx, p, nil) || t.ctx.Err() != nil {
			return
		}
		if by.tunnels() {
			t.cfg.Env.Log.Warn("cannot dial a node, and reaches it through another; mend that link", "peer", p.id, "via", by.via)
		} else {
			t.cfg.Env.Log.Warn("cannot dial a node, and has it dial instead; open the ports for peers both ways", "peer", p.id)
		}
		directs := p.directs.Load()
		for wake.After(t.ctx, t.cfg.Env.Jitter(directEvery)) && p.path.Load() == by {
			switch {
			case t.dead(p.id):
				p.path.CompareAndSwap(by, nil)
			case by.tunnels(): // a reversal would be better too
				if !t.survey(p) && !t.cfg.Gossip.MayRelay(by.via) {
					t.replaceGoBetween(p, by)
				}
			default:
				t.works(t.ctx, p, nil)
			}
		}
		if p.directs.Load() != directs {
			t.cfg.Env.Log.Info("a node can be dialled again", "peer", p.id)
		}
	})
}

// replaceGoBetween keeps the present one if it finds no other.
func (t *Transport) replaceGoBetween(p *peer, by *path) {
	if via := t.findGoBetween(p, by); via != 0 {
		t.take(p, &path{via: via})
	}
}

// reachedDirectly notes a handshake by the direct path. The watchdog then ends the outbounds' indirect connections.
func (t *Transport) reachedDirectly(p *peer) {
	p.directs.Add(1)
	p.path.Store(nil)
}

// Indirect is a peer that cannot be dialled, and is reached all the same.
type Indirect struct {
	Peer ident.Node
	Via  ident.Node // zero if the peer does the dialling
	Sole bool       // no other go-between is known
}

// Indirect lists those peers, in no order.
func (t *Transport) Indirect() (list []Indirect) {
	for _, known := range t.peers.Range {
		p := known.(*peer)
		if by := p.path.Load(); by != nil {
			list = append(list, Indirect{p.id, by.via, t.sole(by)})
		}
	}
	return list
}

// Reliant reports whether this node reaches any peer through a go-between. A spare does not
// count: it may share the go-between's machine, or have lost a link since it was tried.
func (t *Transport) Reliant() bool {
	return slices.ContainsFunc(t.Indirect(), func(i Indirect) bool { return i.Via != 0 })
}

// MayBeReliant reports whether this node would lose a peer with one go-between, or cannot
// tell yet, because a peer comes through a tunnel and no path back has worked since.
func (t *Transport) MayBeReliant() bool {
	for _, known := range t.peers.Range {
		p := known.(*peer)
		if by := p.path.Load(); t.sole(by) || by == nil && p.unanswered() && !t.dead(p.id) {
			return true
		}
	}
	return false
}

// ReliantFor reports whether this node would lose that peer with one go-between.
func (t *Transport) ReliantFor(n ident.Node) bool { return t.sole(t.peer(n).path.Load()) }

func (t *Transport) sole(by *path) bool {
	if !by.tunnels() {
		return false
	}
	spare := ident.Node(by.spare.Load())
	return spare == 0 || t.dead(spare) || !t.cfg.Gossip.MayRelay(spare) || !t.cfg.Gossip.MayRelay(by.via)
}
