package shipping

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// lease is a node's leave to host in a cluster that has a standby: see [archive.Lease].
//
// It comes only of a record that this node or a peer has written, so it needs the cluster's own newest record, without
// a seal. It counts from before the write or the question, so no delay can lengthen it. It is void once the node has
// been out of its majority, since an operator cannot tell a region that is frozen from one that is dead.
type lease struct {
	Config

	mu   sync.Mutex
	held grant
}

// grant is the moment from which a lease counts.
type grant struct {
	started int64  // of the archive
	spell   uint64 // of the majority lease
	at      time.Time
}

// now is to be taken before whatever may renew the lease.
func (l *lease) now(settings api.Archiving) grant {
	return grant{settings.StartedMs, l.LeaseSpell(), time.Now().Add(l.Env.Asleep())}
}

// renew takes a grant that was already of some age at its moment.
func (l *lease) renew(g grant, age time.Duration) {
	g.at = g.at.Add(-age)
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.spell > l.held.spell || g.spell == l.held.spell && (g.started != l.held.started || g.at.After(l.held.at)) {
		l.held = g
	}
}

// age is [archive.Lease] if the node has none.
func (l *lease) age(settings api.Archiving) time.Duration {
	if !l.InMajority() {
		return archive.Lease
	}
	now := l.now(settings)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held.started != now.started || l.held.spell != now.spell {
		return archive.Lease
	}
	return min(now.at.Sub(l.held.at), archive.Lease)
}

func (l *lease) holds(settings api.Archiving) bool { return l.age(settings) < archive.Lease }
