package replication

import (
	"fmt"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Every message repeats the latest [disk.Stamp] that its sender has of the receiver. If the receiver disowns
// that, the two come from different histories, and entries of the same term and index may differ. That does not say
// which of them is the copy. So the receiver only refuses the sender, and says so. A disk that is thus apart from a majority is set aside.

// strangers are the peers that come from another history, and when that last showed.
type strangers struct {
	mu sync.Mutex
	at map[ident.Node]tick
}

// estranged reports whether a message is from such a peer. An operator's vouch overrules what peers
// say, and the stamps of the syncs until then. It says nothing of copies that are made afterwards.
func (p *PeerGate) estranged(from ident.Node, w *pb.Message) bool {
	stamp, vouched := disk.Stamp{Syncs: w.SeenStampSyncs, Time: w.SeenStampTime}, p.vouched.Load()
	disowned := w.Disowns && !vouched
	disowns := p.disk.Disowns(stamp) && !(vouched && stamp.Syncs <= p.vouchedAt.Load())
	if !disowned && !disowns {
		return false
	}
	roster, now := p.roster(), p.clock.now()
	p.strangers.mu.Lock()
	defer p.strangers.mu.Unlock()
	lately := func(id ident.Node) bool { return p.strangers.at[id] != 0 && now-p.strangers.at[id] <= wordLasts }
	if !lately(from) {
		p.log.Error("this node and a peer refuse each other, since one has run from a snapshot of its memory, or beside such copies; stop that one, and start it on an empty folder", "peer", from)
	}
	p.strangers.at[from] = now
	if who := slices.DeleteFunc(slices.Clone(roster), func(id ident.Node) bool { return !lately(id) }); 2*len(who) > len(roster) {
		p.disk.Fail(fmt.Errorf("%w, since it and nodes %v remember each other's syncs differently", disk.ErrForked, who))
	}
	return true
}

// hearStamp waits until the peer has accepted a message of this process. If it
// disowns the stamp that this node has of it, that evidence must not be replaced.
func (p *PeerGate) hearStamp(from ident.Node, w *pb.Message, ours peerSeq) {
	if seen := peerSeq(w.SeenMoment); w.StampSyncs != 0 && (seen == ours || ours.after(seen)) {
		p.disk.HearStamp(from, disk.Stamp{Syncs: w.StampSyncs, Time: w.StampTime})
	}
}
