package journal

import (
	"bytes"

	"github.com/keelhaul/keelhaul/internal/base/api"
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
