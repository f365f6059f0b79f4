package client

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// node is one address that takes requests.
//
// Messages never test a node that is not up; a probe does. A paused node thus
// costs one timeout, not one for every try. An address that the cluster
// advertised starts out as not up, since it may be unreachable from here, or
// even lead to some other cluster.
type node struct {
	url     string
	seed    bool // it is one of Config.URLs
	up      bool
	sender  *sender // for the shards that it hosts
	detours *sender // for those that only go by it, whose hosts' waits must not narrow its own window
	latency delay   // of requests that succeeded, less their wait in its queues

	silence    silence
	links      links
	handshakes map[handshakeQueue]chan struct{} // each is full while one is under way; see [inTurn]
	closes     atomic.Bool                      // its latest good answer ended the connection, as with some proxies
	unshared   atomic.Int32                     // good answers to batches since a connection last gave a second
	onlyJSON   atomic.Bool                      // it, or a proxy on the way, has turned down a binary frame
	everLost   atomic.Bool
	dials      atomic.Uint32 // since then
	spareAsks  chan struct{} // a slot for each that is under way; see [maxSpareAsks]

	probing   bool
	failures  int // probes in a row
	nextProbe time.Time

	deposed     time.Time // when news last took a shard from it; see takeover.go
	nextEnquiry time.Time
}

// keepsNone reports whether each batch seems to need a handshake. A proxy need not say that it closes.
func (n *node) keepsNone() bool { return n.closes.Load() || n.unshared.Load() >= maxUnshared }

// noteAnswer takes in a good answer. Reads do not count against a node, since a crowd of them opens a connection each.
func (n *node) noteAnswer(by *link, batch bool) {
	switch {
	case by == nil:
	case by.answered.Swap(true):
		n.unshared.Store(0)
	case batch && n.unshared.Load() < maxUnshared:
		n.unshared.Add(1)
	}
}

// maxUnshared is seldom reached where connections are kept, since each answer leaves one for the next batch.
const maxUnshared = 4

// maxProbeGap is the most that a node's return goes unnoticed, before jitter.
const maxProbeGap = 2 * time.Second

// node returns the one node with this URL.
func (r *routing) node(url string) *node {
	n := r.known[url]
	if n == nil {
		n = &node{
			url: url, sender: newSender(), detours: newSender(),
			handshakes: map[handshakeQueue]chan struct{}{}, spareAsks: make(chan struct{}, maxSpareAsks),
		}
		r.known[url] = n
	}
	return n
}

// pick chooses where to send a shard's request, after so many failures in a row.
// The host is best, unless there is a detour, and next the other replicas, of which one will replace it.
// Failures go round all of these and one node more, in case it is only they that
// cannot be asked. That is any node and not a seed, since all clients share those.
func (r *routing) pick(sh *shard, failures int) *node {
	var buffer [8]*node
	candidates := buffer[:0]
	if by := sh.detour.by; by != nil && failures <= 1 && r.usable(by) {
		return by
	}
	for _, n := range sh.nodes {
		if r.usable(n) {
			if failures == 0 {
				return n
			}
			candidates = append(candidates, n)
		}
	}
	if failures > 0 {
		if i := (failures - 1) % (len(candidates) + 1); i < len(candidates) {
			return candidates[i]
		}
	}
	for _, n := range r.seeds {
		if r.usable(n) && failures == 0 && !sh.stranded {
			return n
		}
	}
	return r.anyNode()
}

// delay is a smoothed time. It follows a rise at once, since the next request may be too late to report it.
type delay struct{ ns atomic.Int64 }

func (d *delay) get() time.Duration { return time.Duration(d.ns.Load()) }

func (d *delay) note(took time.Duration) { d.ns.Store(int64(max(took, (3*d.get()+took)/4))) }

// anyNode returns some node that is up or, failing that, any that is known.
func (r *routing) anyNode() *node {
	for _, group := range [][]*node{r.nodes, r.seeds} {
		if len(group) == 0 {
			continue
		}
		start := int(r.jitter(int64(len(group))))
		for i := range group {
			if n := group[(start+i)%len(group)]; n.up {
				return n
			}
		}
	}
	for _, n := range r.nodes {
		r.usable(n) // for the probe: the seeds may be gone for good
	}
	return r.seeds[r.jitter(int64(len(r.seeds)))]
}

// usable reports whether a node is up, and has it probed if it is not.
func (r *routing) usable(n *node) bool {
	if !n.up && !n.probing && !time.Now().Before(n.nextProbe) {
		r.probe(n, func() {})
	}
	return n.up
}

// probe finds out whether a node takes sends for the Client's cluster, and what it hosts. It calls done under the lock.
func (r *routing) probe(n *node, done func()) {
	n.probing = true
	cluster := r.requester.identity.id()
	r.workers.Go(func() {
		standing, hosting, err := r.requester.standing(n)
		r.mu.Lock()
		defer r.mu.Unlock()
		defer done()
		n.probing = false
		if err != nil || !standing.InMajority || standing.Waiting != "" || cluster != "" && standing.ID != cluster {
			n.failProbe(r.jitter)
			return
		}
		if !n.up {
			r.doubt() // it may have taken its shards back
		}
		n.up, n.failures = true, 0
		r.hearHosting(hosting)
		r.changed()
	})
}

func (n *node) failProbe(j jitter) {
	n.failures++
	gap := min(firstBackoff<<min(n.failures, 10), maxProbeGap)
	n.nextProbe = time.Now().Add(gap + time.Duration(j(int64(gap/2))))
}

// blame takes in an error that came of asking n, unless that is a verdict on the request.
func (r *routing) blame(n *node, err error) {
	problem, answered := err.(*api.Error)
	if answered && !problem.Code.Uncertain() {
		return
	}
	if !answered || problem.Code == api.CodeMinority {
		n.up = false
		n.everLost.Store(true)
	}
	r.doubt()
}
