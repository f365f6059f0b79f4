package quarantine

import (
	"context"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// warnTimeout bounds the wait for a peer that neither answers nor refuses. That one is
// left to [Quarantine.Warned].
const warnTimeout = time.Second

// Listen has peers' warnings taken in, and answered with what this node knows.
func (q *Quarantine) Listen(t *transport.Transport) {
	t.HandleCall(transport.KindQuarantine, func(_ ident.Node, history []byte, answer func([]byte)) {
		if q.merge(history) == 0 { // it tells only of hangs
			answer(nil)
			return
		}
		// The peer takes the answer to mean that this node will never trust the culprit.
		go func() {
			q.archive.save(q.history)
			h := q.history()
			answer(codec.Encode(&pb.History{Deaths: h.Deaths, Answered: h.Answered, Hangs: q.knownHangs()}))
		}()
	})
}

// Warn exchanges histories with peers, if this node knows of a recent death. A node
// calls it before it takes part in any election.
func (q *Quarantine) Warn(t *transport.Transport, peers []ident.Node) {
	warning := q.warning()
	if warning == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), warnTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			if theirs, err := t.Call(ctx, peer, transport.KindQuarantine, warning); err == nil {
				q.merge(theirs)
				q.warned.Store(peer, true)
			}
		})
	}
	calls.Wait()
	q.archive.save(q.history)
}

// Warned reports whether a peer has been told of the deaths that this node knew of when it
// started. If not, it sets about telling it, and does not wait. Until then the peer must
// get no vote and no acknowledgement, or it could become a host that trusts the culprit.
func (q *Quarantine) Warned(t *transport.Transport, peer ident.Node) bool {
	if q.firstWarning == nil {
		return true
	}
	if answered, asked := q.warned.LoadOrStore(peer, false); asked {
		return answered.(bool)
	}
	t.Go(peer, transport.KindQuarantine, q.firstWarning, time.Time{}, func(theirs []byte, err error) {
		if err != nil {
			q.warned.CompareAndDelete(peer, false) // to be tried again when there is next something for it
			return
		}
		q.merge(theirs)
		q.warned.Store(peer, true)
	})
	return false
}

// warning is the encoded history, or nil if that has no recent death.
func (q *Quarantine) warning() []byte {
	history := q.history()
	if count, _ := recent(history.Deaths, q.env.Now()); count == 0 {
		return nil
	}
	return codec.Encode(history)
}

// Proved signals when code has been proven deadly, or a suspect call answered. Peers should then be warned, since
// they host other actors that run it, and this one after the next handover.
func (q *Quarantine) Proved() <-chan struct{} { return q.proved }

// history returns a value that never changes.
func (q *Quarantine) history() *pb.History {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.suspects.history
}

func (q *Quarantine) merge(encoded []byte) (deaths int) {
	var theirs pb.History
	if theirs.UnmarshalVT(encoded) != nil {
		return 0
	}
	if len(theirs.Hangs) > 0 {
		q.learnHangs(theirs.Hangs...)
	}
	if len(theirs.Deaths) > 0 {
		q.learnHistory(&theirs)
	}
	return len(theirs.Deaths)
}
