package quarantine

import (
	"cmp"
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/host/sandbox"
)

// A provider's crash may need its service's answer, which only a full rehearsal gets. That is a race:
// the provider's other calls ask the same service from the node, and the node takes its sandbox with it.

const (
	// headStart is the first part of a provider's probation, during which only calls that get a full rehearsal go on.
	headStart = 3 * time.Second
	// inFullPoll is how often the others then look whether those have ended.
	inFullPoll = 100 * time.Millisecond
	// maxProvidersApart may have sandboxes of their own on suspicion alone. Each repeats the program's
	// set-up, with all the memory that it takes, and kills make suspects of all busy providers at once.
	maxProvidersApart = 2
)

// providerPool says where a provider is rehearsed. Providers share a sandbox, other than that of the handlers, so that
// no turn waits for a slow service. The first few that get a full rehearsal are set apart, so that a crash names them.
// The caller holds q.mu.
func (q *Quarantine) providerPool(c sandbox.Code, inFull bool) *sandbox.Pool {
	group := q.groupPool(codeID(c))
	if inFull && group == nil && q.pool != nil && q.apart[c] == nil && len(q.apart) < maxProvidersApart && q.life.Err() == nil {
		q.apart[c] = q.newPool()
	}
	return cmp.Or(q.apart[c], group, q.providers)
}

// giveHeadStart waits for that, and then for the provider's full rehearsals, but no longer than its
// probation, since the service may be sound and slow. It reports false if ctx ends first.
func (q *Quarantine) giveHeadStart(ctx context.Context, code uint64) bool {
	q.mu.Lock()
	onProbation := q.suspects.onProbation(code)
	began := q.suspects.onTrial[code]
	q.mu.Unlock()
	if !onProbation {
		return true
	}
	for pause := headStart - time.Since(began); wake.After(ctx, pause); pause = inFullPoll {
		if q.countInFull(code, 0) == 0 || time.Since(began) >= probation {
			return true
		}
	}
	return false
}

func (q *Quarantine) countInFull(code uint64, delta int) int {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.inFull[code] += delta
	return q.inFull[code]
}

// blameProvider has all of a provider's calls rehearsed in full, on every node, once a sandbox that ran nothing else has crashed.
// That cannot wait for the proof against one call, which takes a further answer for each round of repeats.
// Like a remand, it is a proof that is dated back, and so lapses in minutes unless the real one follows.
func (q *Quarantine) blameProvider(c sandbox.Code, end *sandbox.Failure) {
	code, now := codeID(c), q.env.Now()
	q.mu.Lock()
	moot := q.fickle || q.suspects.shown(code, now)
	q.mu.Unlock()
	if c.Role == sandbox.Provider && !end.Killed && !moot {
		q.tell(&pb.Death{Id: blameID(code), TimeMs: now.Add(-remandAge).UnixMilli(), Proven: true, Codes: []uint64{code}, Calls: []uint64{0}})
	}
}

// blameID is that of neither of the code's proofs, nor of its remand.
func blameID(code uint64) uint64 { return code + 2 }
