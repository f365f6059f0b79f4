package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// The lease goes by gossip, which has a port of its own. So a node may hold the lease, and yet be unable to pass
// any send on. That is not read from Raft alone, since a node's own shards may all be down while the others serve.

const (
	reachEvery = time.Second
	// reachTries is how many calls in a row, each to another peer, must fail before the node says that it is cut off.
	reachTries = 3
	// addressEvery is how often a node without the lease looks up the name that it advertises.
	addressEvery = 2 * time.Second
)

// watchReach keeps [condition.cutOff] and [membership.Member.Reliant] until ctx ends.
// It calls nobody while one of the node's replicas has a leader.
func (l *life) watchReach(ctx context.Context) {
	next, failures := 0, 0
	for wake.After(ctx, l.cfg.Env.Pulse.Until(reachEvery)) {
		l.members.SetReliant(l.transport.Reliant() || l.members.ThinlyLinked())
		peers := l.peersToTry()
		if len(peers) == 0 || l.directory.Answers(ctx, peers[next%len(peers)]) {
			failures = 0
		} else {
			next, failures = next+1, failures+1
		}
		if cut := failures >= reachTries; l.cutOff.Swap(cut) != cut && cut {
			l.cfg.Env.Log.Error("this node is not ready: " + cutOffReason)
		}
	}
}

const cutOffReason = "gossip passes, but no other node answers its calls; check that the TCP port after --listen is open, both ways"

// peersToTry returns the willing peers, or none if there is no doubt about this node's reach.
func (l *life) peersToTry() (peers []ident.Node) {
	view := l.members.View()
	if !l.Fit() || !view.Behind(l.self.ID) && len(l.listed()) > 0 ||
		slices.ContainsFunc(l.store.Replicas(), func(r replication.Status) bool { return r.Leader != 0 }) {
		return nil
	}
	for _, m := range view.Members() {
		if m.Willing && m.ID != l.self.ID {
			peers = append(peers, m.ID)
		}
	}
	return peers
}

var errMoved = errors.New("the name in --advertise now stands for another address")

// awaitMove returns errMoved if the node has no lease and its peers answer it at an address that it has left, as when it
// was started before its DNS record had followed it. Gossip has one address for life. It returns nil when ctx ends.
func (l *life) awaitMove(ctx context.Context) error {
	for membership.IsHostName(l.cfg.Advertise) && wake.After(ctx, addressEvery) {
		if !l.members.InMajority() && l.members.Moved(ctx) {
			return errMoved
		}
	}
	<-ctx.Done()
	return nil
}
