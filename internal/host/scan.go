package host

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// scan is the host's part in a shard's [journal.Scanner].
type scan struct {
	*shard
	history ident.History // by this node's table, before the session took any mail

	hold      atomic.Pointer[api.MailHold] // while mail, or the list of what is lost, waits for it
	listed    atomic.Bool                  // forgotten is set
	complete  atomic.Bool
	forgotten atomic.Pointer[journal.Forgotten]
}

func newScan(sh *shard) *scan {
	s := &scan{shard: sh}
	_, s.history = sh.Recovered(0)
	return s
}

// run lets the shard's mail leave as soon as it may, and returns when the session ends.
func (s *scan) run() {
	scanner := journal.Scanner{Of: s.session.MailRecovery, Peers: s.peers(), Waits: s.noteWait, Withdraw: s.withdraw}
	forgotten, err := scanner.List()
	if err != nil {
		return
	}
	s.forgotten.Store(forgotten)
	if s.listed.Store(true); s.hold.Load() != nil {
		s.Env.Log.Info("the scan for forgotten mail is complete, and the shard's mail leaves again; see `keelhaul mail`", "shard", s.session.Shard())
	}
	var losses sync.WaitGroup
	defer losses.Wait()
	losses.Go(func() {
		if scanner.ListLosses() == nil { // or the next host goes on with it
			s.hold.Store(nil)
			s.complete.Store(true)
		}
	})
	s.relay.serve(s.outbox, forgotten)
}

func (s *scan) peers() journal.Peers {
	if s.Peers == nil {
		return s.answerHere
	}
	return s.Peers
}

// withdraw sends the inquiry that ends a doubt, in the series of the piece that is parked.
func (s *scan) withdraw(r journal.Route, series, number uint64) bool {
	answered := make(chan Receipt, 1)
	s.Deliver([]*Delivery{{
		Route: r, Inquiry: &Inquiry{Oldest: number, Cleared: true}, Series: series,
		BackupEpoch: s.session.BackupEpoch(), Epoch: s.session.Epoch(), Done: func(r Receipt) { answered <- r },
	}})
	select {
	case receipt := <-answered:
		return receipt.Heard
	case <-s.session.Context().Done():
		return false
	}
}

func (s *scan) noteWait(at ident.Slice, err error) {
	hold := &api.MailHold{Shard: s.session.Shard(), Reason: api.HeldForScan, Slice: at}
	if err != nil {
		hold.Error = err.Error()
	}
	s.hold.Store(hold)
}

// MailHolds lists the shards whose mail waits since a forced recovery.
func (h *Host) MailHolds() (holds []api.MailHold) {
	for _, sh := range *h.shards.Load() {
		if hold := sh.scan.hold.Load(); hold != nil {
			holds = append(holds, *hold)
		} else if sh.scan.forgotten.Load().AwaitsRelease() {
			holds = append(holds, api.MailHold{Shard: sh.session.Shard(), Reason: api.HeldForRelease})
		}
	}
	return holds
}

var errUnheardOf = api.Errorf(api.CodeUnavailable, "the shard's host has not yet heard of the recovery")

// Answer is a shard's part in the scan of another, or of itself.
//
// What it says of the asker's mail must be final. So its node must know of the recovery, and thus refuse the deliveries
// of earlier epochs and hold its calls. And no such delivery may be waiting in a mailbox, which a new fence ensures.
func (h *Host) Answer(ctx context.Context, q *pb.ScanQuestion) (*pb.ScanAnswer, error) {
	sh := h.shardOf(journal.Cursor(q.Cursor).Slice())
	if sh == nil {
		return nil, ErrNotHost
	}
	switch q.For {
	case pb.ScanQuestion_SKIP, pb.ScanQuestion_RETRY:
		return sh.scan.giveLeave(q)
	case pb.ScanQuestion_RELEASE, pb.ScanQuestion_FORGET:
		// A session has one epoch, so no recovery can add to its list after this.
		if epoch, history := h.Recovered(journal.Cursor(q.Cursor).Slice()); history != ident.History(q.History) || epoch < sh.session.Epoch() {
			return nil, api.Errorf(api.CodeConflict, "the cluster's history is not %v, so the release has stopped: another recovery or restore may have followed; see `keelhaul mail` again", ident.History(q.History))
		}
	case pb.ScanQuestion_RECEIVED:
		if epoch, history := h.Recovered(ident.Slice(q.Start)); epoch < q.Epoch && h.Peers != nil {
			return nil, errUnheardOf
		} else if history != sh.scan.history {
			sh.session.Close()
			return nil, ErrNotHost
		}
	}
	// After a restore or a split, the shard's rows do not say at once that it has to scan again.
	reviews := q.For == pb.ScanQuestion_LIST || q.For == pb.ScanQuestion_RELEASE || q.For == pb.ScanQuestion_FORGET
	readsNotes := q.For == pb.ScanQuestion_SENT || q.For == pb.ScanQuestion_ABANDONED
	if sh.session.Epoch() > 0 && (reviews && !sh.scan.complete.Load() || readsNotes && !sh.scan.listed.Load()) {
		return nil, journal.ErrScanning
	}
	answer, err := sh.session.AnswerAmong(ctx, q, sh.scan.peers())
	if err == journal.ErrEnded {
		err = ErrNotHost
	}
	return answer, err
}
