package replication

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Batches that grow by themselves do so only once something is saturated. At a few
// hundred turns a second each entry has a sync and packets of its own, and on a
// small machine those take all the processor there is. Everything then queues.
//
// So a node that is kept waiting for a processor works in rounds: one sync, then
// one packet to each peer with both its answers and its own appends, then a rest.
// That adds about a round to a commit, and takes far more than that off the slow
// ones. A node with processors to spare never rests.

const (
	// roundTime is the least time from one sync to the next, on a crowded machine.
	roundTime = 4 * time.Millisecond
	// A round that wrote fullRound bytes has spread its cost thinly, and needs no rest.
	fullRound = 32 << 10

	// A machine is crowded from when the node's threads, together, wait for a
	// processor for crowdedAt of the time. Rounds shorten that wait, so they go on
	// until it is well below.
	crowdedAt, roomyAt = 0.7, 0.25
	gaugeEvery         = time.Second
	// With no more peers than this a node's messages share packets anyway, and
	// rounds were measured to add their delay and save little.
	fewPeers = 4
)

// gauge tells whether to work in rounds.
type gauge struct {
	store   *Store
	readAt  time.Time
	waited  time.Duration // by then
	crowded bool
}

func (g *gauge) isCrowded() bool {
	s := g.store
	if passed := time.Since(g.readAt); s.Env.Waited != nil && passed >= gaugeEvery {
		waited := s.Env.Waited()
		share := float64(waited-g.waited) / float64(passed) // next to nothing, the first time
		g.crowded = (share >= crowdedAt || g.crowded && share >= roomyAt) && s.countPeers() > fewPeers
		g.readAt, g.waited = time.Now(), waited
	}
	return g.crowded || s.Crowded
}

// countPeers counts the other nodes that share a shard of actors with this one.
func (s *Store) countPeers() int {
	peers := map[ident.Node]bool{}
	for _, st := range s.Replicas() {
		for _, r := range st.Replicas {
			if r.Node != s.self && st.Shard != ident.Directory {
				peers[r.Node] = true
			}
		}
	}
	return len(peers)
}

// gate keeps a leader's appends until the round's sync is done. To Raft that is a
// slow network, and what it lets a group have in flight bounds the queue.
type gate struct {
	transport *transport.Transport

	mu   sync.Mutex
	shut bool
	held []heldAppend
}

type heldAppend struct {
	to      ident.Node
	payload []byte
}

// post is like the transport's. An append that is held counts as queued: if the
// peer then turns out to be down, it is as if the network had lost it.
func (g *gate) post(to ident.Node, payload []byte) bool {
	g.mu.Lock()
	shut := g.shut
	if shut {
		g.held = append(g.held, heldAppend{to, payload})
	}
	g.mu.Unlock()
	return shut || g.transport.Post(to, transport.KindRaft, payload)
}

// flush sends what is held.
func (g *gate) flush() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.send()
}

// set shuts the gate or opens it.
func (g *gate) set(shut bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.shut = shut; !shut {
		g.send()
	}
}

// send runs under the lock, so that nothing overtakes what was held.
func (g *gate) send() {
	for _, a := range g.held {
		g.transport.Post(a.to, transport.KindRaft, a.payload)
	}
	clear(g.held)
	g.held = g.held[:0]
}

// restAfter is how long the writer should rest after the round that began then.
func (w *writer) restAfter(began time.Time, r round) time.Duration {
	if r.sync == nil || r.bytes >= fullRound || !w.gauge.isCrowded() {
		return 0
	}
	return roundTime - time.Since(began)
}

// rest ends a round. The gate stays shut only while rounds follow each other, and
// their syncs are short: a lone append, or one on a slow disk, should not wait for
// the leader's sync before it reaches the followers'.
func (w *writer) rest(d time.Duration) {
	if d <= 0 {
		return
	}
	w.paced.Inc()
	time.Sleep(d)
	if w.behind = w.unsynced.Load() > 0; w.behind || len(w.wake) == 0 {
		w.gate.set(false)
	}
}
