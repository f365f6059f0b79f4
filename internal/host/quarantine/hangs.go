package quarantine

import (
	"maps"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/host/quarantine/quarantinepb"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// A death can be slow: a starved node may take a minute to overflow its stack. It loses its shards long
// before that, and each later host would begin to die of the same call. So peers are told of a call as soon
// as it overruns, and again if it returns. None of this is saved, and it convicts nobody.

const (
	// hangsCount is for how long a call that hangs may be a death under way.
	hangsCount = 3 * time.Minute
	// maxHangs is how many of its hung calls a node tells of, the latest.
	maxHangs = 64
)

// hangs is which calls have lately overrun, and not returned, here and at peers. [Quarantine.mu] guards it.
type hangs struct {
	own     []hang
	id      uint64               // of this process's report; 0 until it has made one
	reports map[uint64]*pb.Death // each process's latest
	review  *time.Timer          // nil unless one is due

	calls map[uint64]bool // those that hang in another process
	codes map[uint64]int  // in how many processes each does
}

type hang struct {
	id callID
	at time.Time
}

// suspect reports whether a call hangs elsewhere, or its code does in two processes.
func (h *hangs) suspect(id callID) bool { return h.calls[id.call] || h.codes[id.code] >= 2 }

// noteHang is for a caller that holds the lock.
func (q *Quarantine) noteHang(id callID, delta int) {
	h := &q.suspects.hangs
	if delta > 0 {
		h.own = append(h.own[max(len(h.own)+1-maxHangs, 0):], hang{id, time.Now()})
	} else if i := slices.IndexFunc(h.own, func(own hang) bool { return own.id == id }); i >= 0 {
		h.own = slices.Delete(h.own, i, i+1)
	}
	if q.pool != nil { // or suspects run in the node anyway
		wake.Up(q.hung)
	}
}

// Hung signals when there is news for [Quarantine.TellHangs].
func (q *Quarantine) Hung() <-chan struct{} { return q.hung }

// TellHangs tells peers which calls hang in this node. It does not wait for them.
func (q *Quarantine) TellHangs(t *transport.Transport, peers []ident.Node) {
	news := codec.Encode(&pb.History{Hangs: []*pb.Death{q.reportHangs()}})
	for _, peer := range peers {
		t.Go(peer, transport.KindQuarantine, news, time.Now().Add(hangsCount), func(_ []byte, err error) {
			if err != nil {
				q.hangsUnreported.Store(true)
			}
		})
	}
}

// reviewHangs forgets old reports, and has this node's told again if a peer has missed it.
func (q *Quarantine) reviewHangs() {
	q.mu.Lock()
	h := &q.suspects.hangs
	h.review = nil
	matters := len(h.reports[h.id].GetCalls()) > 0
	q.mu.Unlock()
	q.learnHangs()
	if matters && q.hangsUnreported.Swap(false) {
		wake.Up(q.hung)
	}
}

func (q *Quarantine) reportHangs() *pb.Death {
	q.mu.Lock()
	h := &q.suspects.hangs
	if h.id == 0 {
		h.id = q.env.Rand.Uint64()
	}
	report := &pb.Death{Id: h.id, TimeMs: max(q.env.Now().UnixMilli(), h.reports[h.id].GetTimeMs()+1)}
	for _, own := range h.own {
		if time.Since(own.at) < hangsCount {
			report.Calls, report.Codes = append(report.Calls, own.id.call), append(report.Codes, own.id.code)
		}
	}
	q.mu.Unlock()
	q.learnHangs(report)
	return report
}

// learnHangs takes in reports, and forgets those that are old.
func (q *Quarantine) learnHangs(news ...*pb.Death) {
	q.mu.Lock()
	defer q.mu.Unlock()
	h, now := &q.suspects.hangs, q.env.Now()
	if h.reports == nil {
		h.reports = map[uint64]*pb.Death{}
	}
	for _, r := range news {
		if len(r.Calls) == len(r.Codes) && r.TimeMs > h.reports[r.Id].GetTimeMs() {
			h.reports[r.Id] = r
		}
	}
	maps.DeleteFunc(h.reports, func(_ uint64, r *pb.Death) bool { return now.Sub(time.UnixMilli(r.TimeMs)).Abs() >= hangsCount })
	h.calls, h.codes = map[uint64]bool{}, map[uint64]int{}
	for _, r := range h.reports {
		for i, code := range r.Codes {
			if r.Id != h.id {
				h.calls[r.Calls[i]] = true
			}
			if slices.Index(r.Codes, code) == i {
				h.codes[code]++
			}
		}
	}
	q.wary.Store(q.suspects.any())
	if h.review == nil && len(h.reports) > 0 {
		h.review = time.AfterFunc(probation, q.reviewHangs)
	}
}

func (h *hangs) stop() {
	if h.review != nil {
		h.review.Stop()
	}
}

// knownHangs is for a peer that may have started since they were told.
func (q *Quarantine) knownHangs() (reports []*pb.Death) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(q.suspects.hangs.reports)) {
		reports = append(reports, q.suspects.hangs.reports[id])
	}
	return reports
}
