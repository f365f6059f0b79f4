package replication

import (
	"log/slog"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// PeerGate is what every Raft message passes, on its way out and in. It knows nothing of groups. Its one job is to
// keep a node out of Raft whose disk or memory has gone back in time, or is a copy of another's:
//
//	revert.go       by the numbers of syncs and messages that each side has seen of the other
//	stamps.go       by the times of those syncs
//	incarnation.go  by whether a peer owns to its earlier boots
type PeerGate struct {
	disk      *disk.Disk
	transport *transport.Transport
	clock     *clock
	log       *slog.Logger
	roster    func() []ident.Node
	mayPost   func(ident.Node) bool
	observer  Observer

	seqs      *peerSeqs
	bars      bars
	strangers strangers
	dispute   dispute

	vouched   atomic.Bool
	vouchedAt atomic.Uint64 // the disk's sync number then
}

func newPeerGate(c Config, clock *clock) *PeerGate {
	return &PeerGate{
		disk: c.Disk, transport: c.Transport, clock: clock, log: c.Env.Log,
		roster: c.Roster, mayPost: c.MayPost, observer: c.Observer,
		seqs:      newPeerSeqs(),
		bars:      bars{marks: map[ident.Node]uint64{}},
		strangers: strangers{at: map[ident.Node]tick{}},
	}
}

// post sends a message with this disk's sync number. An acknowledgement or vote
// leaves only after its sync, so the number that it carries covers it.
func (p *PeerGate) post(to ident.Node, w *pb.Message) bool { return p.postBy(p.transport, to, w) }

func (p *PeerGate) postBy(by poster, to ident.Node, w *pb.Message) bool {
	if p.disk.Restored() || p.mayPost != nil && !p.mayPost(to) || w.Shard != noShard && p.disputed() {
		return false
	}
	w.Syncs, w.Seen = p.disk.Syncs(), p.disk.Mark(to)
	with := p.seqs.get(to)
	w.Moment, w.SeenMoment = uint64(with.ours), uint64(with.theirs)
	own, theirs := p.disk.Stamps(to)
	w.StampSyncs, w.StampTime, w.SeenStampSyncs, w.SeenStampTime = own.Syncs, own.Time, theirs.Syncs, theirs.Time
	if p.observer != nil {
		p.observer.Sent(w)
	}
	var buffer codec.Buffer
	defer buffer.Release()
	return by.Post(to, transport.KindRaft, buffer.Encode(w))
}

// admits reports whether a peer's message may go on to its replica. It answers those that are for the gate itself.
func (p *PeerGate) admits(from ident.Node, w *pb.Message) bool {
	if !p.bothCurrent(from, w) {
		return false
	}
	p.disk.Witness(from, w.Syncs)
	if w.Shard == noShard {
		p.hearIncarnationCheck(from, w)
		return false
	}
	// To answer a recall does no harm, and saves a node that has rebooted a tick.
	asksToRecall := w.Recall != 0 && w.Recollection == nil
	return !p.disputed() && (p.CheckIncarnation(from) || asksToRecall)
}

// vouch takes an operator's word for the disk as it was at that sync.
func (p *PeerGate) vouch(syncs uint64) {
	p.vouchedAt.Store(syncs)
	p.vouched.Store(true)
	p.dispute.settle()
}
