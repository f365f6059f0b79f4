// Package witness finds out whether a node has started on an old copy of its disk.
//
// Raft is safe only if a replica remembers its votes and acknowledgements. An
// old copy has the right identity and has forgotten some, and nothing on it can
// tell. Its peers can: each disk numbers its syncs, the number travels with
// every vote and with gossip, and peers keep the highest as a mark. So a
// starting node asks, and does nothing else until one of two things happens:
//
//   - Some peer's mark is above its number. The disk is stale, and is set aside.
//     So it is if most peers have marks that it has skipped: see [disk.Runs].
//   - Half of the roster, and every replica peer that can be reached, has a
//     record of it and none is higher. The disk is trusted. If its page agrees
//     with it, a majority that includes the node itself is enough.
//
// On three nodes that would be both peers, so there the node's own machine is a
// witness too, and one peer is enough (three.go).
//
// A crash never looks like an old copy, because a number leaves the node only
// after its sync. An old copy cannot talk its way out, because until it is
// trusted it neither raises its number nor shows it to anyone.
//
// When a whole cluster starts, that is a word between most pairs of nodes, so it
// is one packet each way and no connection (ask.go).
//
// Marks are saved late and sent late, so they can convict a disk but not prove it
// current. Only its page can. A disk that is trusted without such
// proof begins a new boot, in which each replica asks its own peers before it votes:
// see recall.go in package replication.
package witness

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A wait is logged once it has lasted a while, and then now and again.
const firstLog, logEvery = time.Second, 30 * time.Second

// Config is what a [Witness] needs.
type Config struct {
	Env  env.Env
	Disk *disk.Disk
	// Send passes a note to a peer's [Witness.Noted], and the reply to this one's.
	// Either may be lost, late or repeated.
	Send func(to ident.Node, note []byte)
	// SendVia, unless nil, is Send by way of a third node.
	SendVia func(via, to ident.Node, note []byte)
	// Table is this node's copy, which keeps catching up during the check.
	Table func() *placement.Table
	// Alive names the nodes that gossip believes to be alive.
	Alive func() map[ident.Node]string
	// Seeks says that the node was given the address of another.
	Seeks bool
}

// Witness answers for peers' disks, and checks this node's own.
type Witness struct {
	cfg   Config
	nonce uint64 // tells answers to this life from those to an earlier one
	stale atomic.Bool
	news  chan struct{}

	mu       sync.Mutex
	evidence evidence
	owed     int // answers, to the latest round
	waiting  string
	vouched  bool
}

// New makes a witness, which asks nothing until [Witness.Check].
func New(cfg Config) *Witness {
	listen := listenRounds
	if cfg.Seeks {
		listen = seekRounds
	}
	return &Witness{
		cfg:      cfg,
		nonce:    cfg.Env.Rand.Uint64(),
		news:     make(chan struct{}, 1),
		evidence: evidence{self: cfg.Disk.Node(), syncs: cfg.Disk.Syncs(), runs: cfg.Disk.Runs(), origin: cfg.Disk.Origin(), peers: map[ident.Node]*peer{}, listen: listen},
		waiting:  checking + "it has not asked yet",
	}
}

// Start names this start of the node. It begins with the disk's identity.
func (w *Witness) Start() string { return fmt.Sprintf("%v-%016x", w.cfg.Disk.Node(), w.nonce) }

// Stamp is the sync number to gossip. An untrusted disk has none: a peer that
// knew nothing of it would take the number for a record, and then vouch for it.
func (w *Witness) Stamp() uint64 {
	if !w.cfg.Disk.Trusted() {
		return 0
	}
	return w.cfg.Disk.Syncs()
}

// Check returns when the disk is trusted or has failed with [disk.ErrStale], or ctx ends.
func (w *Witness) Check(ctx context.Context) {
	ticker := time.NewTicker(askEvery)
	defer ticker.Stop()
	logAt := time.Now().Add(firstLog)
	for ask := true; !w.cfg.Disk.Trusted(); {
		table, alive := w.cfg.Table(), w.cfg.Alive()
		if table == nil {
			w.cfg.Disk.Fail(fmt.Errorf("%w: it has an identity but no table", disk.ErrCorrupt))
			return
		}
		if stale := w.weigh(table, alive); stale != nil {
			w.cfg.Disk.Fail(stale)
			return
		}
		if ask {
			w.ask(table, alive)
		}
		if why := w.Waiting(); why == "" {
			return
		} else if time.Now().After(logAt) {
			w.cfg.Env.Log.Warn(why)
			logAt = time.Now().Add(logEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-w.news:
			ask = false
		case <-ticker.C:
			ask = true
		}
	}
}

const checking = "this node neither votes nor answers until it knows that its disk is no old copy: "

// weigh trusts the disk if the evidence allows. It returns an error if the disk
// is stale and may now be set aside.
func (w *Witness) weigh(t *placement.Table, alive map[ident.Node]string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.cfg.Disk.Trusted() { // vouched for meanwhile
		return nil
	}
	isAlive := func(id ident.Node) bool { return alive[id] != "" }
	if proof := cmp.Or(w.evidence.against(), w.evidence.forked(t)); proof != nil {
		// Setting the disk aside takes its marks along. If the whole cluster is
		// starting, a slower peer could then never collect enough records.
		if !w.evidence.needed(t, isAlive) {
			return proof
		}
		w.stale.Store(true)
		w.waiting = proof.Error() + "; this node will be rebuilt once a majority of the cluster is up, or no running node waits for its word"
		return nil
	}
	if proof := w.evidence.rolledBack(t); proof != nil {
		return proof
	}
	lacking := w.evidence.lacking(t, isAlive)
	if lacking == "" {
		w.trust(w.evidence.proven())
	}
	w.waiting = checking + lacking
	return nil
}

// trust makes a sync, which fills in the page, even on an idle node.
func (w *Witness) trust(proven bool) {
	if proven {
		w.cfg.Disk.Trust()
	} else {
		w.cfg.Disk.TrustUnproven()
	}
	w.cfg.Disk.SyncSoon()
}

// gossipDelay is longer than gossip takes to show a peer that runs.
const gossipDelay = 3 * time.Second

// answerPatience is how long a peer that runs gets to answer. It leaves time for an election within the 15 s of a failover.
const answerPatience = 6 * time.Second

// Excuses reports whether a replica may vote without having heard from a peer. It may if the operator
// has stated that disks are never restored, and the peer is down or cannot answer. One that runs may know better, and is asked.
func (w *Witness) Excuses(id ident.Node, silence time.Duration) bool {
	awaited := silence < answerPatience
	if !neverRestored(w.cfg.Table()) || awaited && w.cfg.Alive()[id] != "" {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	e := &w.evidence
	if p := e.peers[id]; awaited && p != nil && time.Since(p.heard) < gossipDelay {
		return false
	}
	return e.proven() || e.origin.Rebooted && !e.disputed()
}

// Waiting says why the disk is not trusted. It is empty if it is.
func (w *Witness) Waiting() string {
	if w.cfg.Disk.Trusted() {
		return ""
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waiting
}

// Disputed reports whether the check has yet to end, and has found evidence that the disk is a copy.
func (w *Witness) Disputed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	e := &w.evidence
	return !w.cfg.Disk.Trusted() && (e.disputed() || e.against() != nil || e.origin.Verdict == disk.PageAhead)
}

// Vouch trusts the disk on an operator's word that it is current. That stands in for missing
// evidence, but not against evidence: a disk known to be an old copy is refused.
func (w *Witness) Vouch() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	t, trusted := w.cfg.Table(), w.cfg.Disk.Trusted()
	if w.vouched || trusted && t == nil { // a new disk has no past
		return nil
	}
	if !trusted {
		if proof := w.evidence.against(); proof != nil {
			return proof
		}
		if t != nil {
			if proof := w.evidence.forked(t); proof != nil {
				return proof
			}
		}
		if w.evidence.origin.Verdict == disk.PageAhead {
			return fmt.Errorf("%w: this machine saw it go further; %s", disk.ErrStale, oldFoldersAdvice)
		}
	}
	w.cfg.Env.Log.Warn("an operator vouched for this node's disk", "was_trusted", trusted, "was_waiting", w.waiting)
	w.overrule()
	return nil
}

// Rewound trusts the disk whatever the evidence, since a recovery has founded a history on it as it is.
func (w *Witness) Rewound() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.overrule()
}

// overrule begins a boot even on a disk that is trusted already. All its replicas are
// unsure in that boot, and so all take the operator's word. It needs w.mu.
func (w *Witness) overrule() {
	w.vouched = true
	w.cfg.Disk.TrustVouched()
	w.cfg.Disk.SyncSoon()
	wake.Up(w.news)
}
