package client

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A cluster replaces a silent host in about a quarter of a second, long before a request to it times out. To time out
// sooner would be a guess, and a costly one at a node that is only busy. So the new host says what it has taken over,
// with its answers. The Client then moves those shards, and ends its requests to the old host. Their messages are in
// doubt, but they have not failed: they go again at once, and no window or breaker hears of it.
//
// A Client that has nothing else to send would get no such answer. So it asks the shard's other replicas.
const (
	// deposedAfter is the least silence of a host that has lost a shard against its will. One that
	// has handed it over answers for itself, and its requests are left alone.
	deposedAfter = 100 * time.Millisecond
	// enquireAfter is the silence after which a near and idle host may have been replaced.
	enquireAfter = 250 * time.Millisecond
	// maxEnquiries are under way at a time. When many nodes are late, the likely cause is overload.
	maxEnquiries = 4
	lookEvery    = 25 * time.Millisecond
)

// lookout is the Client's watch for silent hosts.
type lookout struct {
	timed     bool // a timer will have it look
	enquiries int
}

// hearHosting takes in an [api.HeaderHosting].
func (r *routing) hearHosting(news api.Hosting) {
	host, now := r.named[news.Node], time.Now()
	var deposed []*node
	for _, hosted := range news.Shards {
		sh := r.byID[hosted.Shard]
		if host == nil || sh == nil {
			r.doubt()
			continue
		} else if hosted.Token < sh.token { // from a node that has not heard of its own fall
			continue
		}
		sh.token = hosted.Token
		old := sh.host
		if old == host {
			continue
		}
		r.move(sh, host)
		if old != nil {
			old.deposed, deposed = now, append(deposed, old)
		}
		if !sh.breaker.stranded && sh.breaker.succeeded(now) { // a heal needs its slow start
			r.changes.regained = append(r.changes.regained, sh)
		}
	}
	for _, old := range deposed {
		old.recallIfDeposed(now)
	}
}

// recallIfDeposed ends a node's requests if it has lost a shard during a silence that has lasted.
func (n *node) recallIfDeposed(now time.Time) {
	if silent, _ := n.silence.lasted(now); silent >= deposedAfter && silent >= now.Sub(n.deposed) {
		n.deposed = time.Time{}
		n.silence.recall()
	}
}

// lookLater has the Client look for silent hosts, for as long as a request waits for any.
func (r *routing) lookLater() {
	if !r.lookout.timed {
		r.lookout.timed = true
		r.after(lookEvery, r.look)
	}
}

func (r *routing) look() {
	r.lookout.timed = false
	now := time.Now()
	for _, n := range slices.Concat(r.nodes, r.seeds) {
		silent, awaited := n.silence.lasted(now)
		if !awaited {
			continue
		}
		r.lookLater()
		n.recallIfDeposed(now)
		n.silence.endIfOverdue(r.requester.answerDue(n), now)
		if silent >= enquireAfter+2*(n.latency.get()+r.requester.queued.get()) && now.After(n.nextEnquiry) {
			n.nextEnquiry = now.Add(min(silent/4, enquireAfter))
			r.enquireAbout(n, now)
		}
	}
}

// enquireAbout asks the nodes that could have replaced a host, but for those that are silent too.
func (r *routing) enquireAbout(host *node, now time.Time) {
	for _, sh := range r.shards {
		if sh.host != host || sh.actors+sh.reading == 0 || sh.stranded {
			continue
		}
		for _, n := range sh.nodes {
			silent, awaited := n.silence.lasted(now)
			if n == host || n.probing || awaited && silent >= deposedAfter || r.lookout.enquiries == maxEnquiries {
				continue
			}
			r.lookout.enquiries++
			r.probe(n, func() { r.lookout.enquiries-- })
		}
	}
}
