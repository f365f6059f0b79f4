package journal

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Up to cluster version 10 no recovery scanned. Instead every piece of mail left rows for good: stubs among
// its receiver's receipts, and tallies among the kindSent rows of both ends.

const stubLen = 17

// isStub tells the name of a stub from an id.
func isStub(name []byte) bool { return len(name) == stubLen && name[0] <= 2 }

// The marks begin the names of tallies.
const sentTallyMark, receivedTallyMark = "\xfd", "\xfc"

// inheritedScan is the first Scan of a shard whose rows are from that epoch of such a version. A restore
// adds multiples of [api.RecoveriesPerRestore], so a remainder shows a forced recovery.
func inheritedScan(epoch uint32) *pb.Scan {
	if epoch%api.RecoveriesPerRestore == 0 {
		return &pb.Scan{Epoch: epoch}
	}
	return &pb.Scan{Epoch: epoch, Stage: pb.Scan_PIECES, Unscanned: true}
}

// dropArrived empties the pieces of a pair's outbox that have surely reached the receiver, and takes them out of what the scan lists.
// They will be delivered in a new series, and without a root nothing else would know them for repeats. That goes for:
//
//   - A piece that such a version numbered after the shard's last recovery, since no other can have had its number.
//   - One that equals the parked piece of its number. It would wait behind that unseen, so no operator could skip it.
func (s *MailRecovery) dropArrived(pair *pb.Pair, delivered uint64) error {
	r, err := s.outboxes.routeOf(pair)
	series, had := pair.Above-delivered, max(pair.Last, pair.Parked.GetNumber())
	for first, more := delivered+1, true; more && err == nil && first+series <= had; {
		var run []*pb.Mail
		run, more, err = s.outboxes.Outbox(r, first, MaxMails, runBytes)
		step := new(pb.ScanStep)
		for _, m := range run {
			first = m.Number + 1
			epoch, parked := m.Number/seriesNumbers, pair.Parked
			switch {
			case series == 0 && m.Number <= had && epoch > 0 && epoch%api.RecoveriesPerRestore == uint64(s.desc.Epoch)%api.RecoveriesPerRestore:
				pair.Above = m.Number
			case m.Number+series == parked.GetNumber() && len(parked.Root) == 0 && (m.Repeat || bytes.Equal(parked.Likeness, likenessOf(r, m))):
				pair.Parked = nil
			default:
				continue
			}
			if !m.Repeat {
				drop(r, m, step)
			}
		}
		if err == nil && len(step.Rows) > 0 {
			err = s.commitScan(step)
		}
	}
	return err
}

// inheritedParked finds the number of a sender's parked piece, which such a version did not put in the count. It is 0 if there is none.
func (s *MailWitness) inheritedParked(to ident.Actor, from string) (uint64, error) {
	for name := ""; ; {
		page, next, err := s.ParkedOf(to, name, scanItems)
		for _, p := range page {
			if p.Record.GetFrom() == from {
				return p.Number, nil
			}
		}
		if name = next; name == "" || err != nil {
			return 0, err
		}
	}
}

// inheritedGap is what such a version set a scope apart by after a gap, or 0. The keys of the scope's calls depend on it.
func (a *Actor) inheritedGap(scope *pb.Scope) (uint64, error) {
	var tally pb.Tally
	_, err := a.search(kindSent, receivedTallyMark+string(scope.Id), &tally)
	return tally.Gap, err
}

// MailRowsJob deletes the stubs and the tallies, but for those with a gap. A shard that might
// still have needed them has its doubt from its epoch, so it does not matter when they go.
func MailRowsJob() *SweepJob {
	picks := func(r sweptRow) bool {
		if r.kind == kindReceipt {
			return isStub(r.name)
		}
		var tally pb.Tally
		return bytes.HasPrefix(r.name, []byte(sentTallyMark)) ||
			bytes.HasPrefix(r.name, []byte(receivedTallyMark)) && tally.UnmarshalVT(r.value) == nil && tally.Gap == 0
	}
	return &SweepJob{id: sweepMailRows, kinds: []kind{kindReceipt, kindSent}, picks: picks, revise: deleteRows}
}
