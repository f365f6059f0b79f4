package gateway

import (
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Costs are estimates in bytes, so that one number bounds requests, sends, bodies and answers alike.
const (
	defaultBudget = 256 << 20
	requestCost   = 8 << 10 // a goroutine's stack and the parsed request, with a small response
	sendCost      = 1 << 10 // a send's bookkeeping, here and on its way to the host
	// Reports, such as the metrics and the cluster's status, have a budget of their own, of one part
	// in so many. So neither they nor sends can crowd the other out.
	reportsPart = 8
)

// account is what one token has of the budget. Its bulk counts apart, so that its own
// batches and slow readers leave room for its small requests.
type account struct {
	small, bulk admission.Holder
	reports     reports
	refused     admission.LastRefusal
	excess      excess
	wants       atomic.Pointer[want] // see [shares]
	bodies      bodies
	gathering   sync.Mutex // its scrapes take turns, since each needs about a MiB until it is encoded
}

// footprint is the memory of one request. Nothing waits for it: a queue in front of an
// overloaded node would only make every answer late.
type footprint struct {
	queue    *admission.Queue // is told of refusals
	shares   *shares
	account  *account
	small    admission.Claim
	report   admission.Claim // empty unless room has been made; takes bulk's place in holdReport
	isReport bool            // it has

	mu   sync.Mutex // answers arrive on other goroutines, and perhaps too late
	bulk admission.Claim
	over bool
}

func (g *Gateway) openFootprint(x *exchange) {
	a := g.accounts.Of(x.caller.Token)
	x.memory.queue, x.memory.small, x.memory.bulk = g.Queue, g.Memory.Claim(&a.small), g.Memory.Claim(&a.bulk)
	x.memory.shares, x.memory.account = &g.shares, a
	x.memory.report = g.reports.Claim(&a.reports.Holder)
}

// grow claims n bytes for the request itself.
func (f *footprint) grow(n int) *api.Error { return f.judge(f.shares.grow(f.account, &f.small, n)) }

// growBulk claims n bytes for a batch, a large body or an answer.
func (f *footprint) growBulk(n int) *api.Error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.over {
		return admission.ErrMemory
	}
	return f.judge(f.shares.grow(f.account, &f.bulk, n))
}

// hasRoom claims an answer's bytes as it arrives.
func (f *footprint) hasRoom(n int) bool { return n <= smallResponse || f.growBulk(n) == nil }

// holdReport claims room for an answer of n bytes, unless that was claimed as its parts arrived.
func (f *footprint) holdReport(n int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n <= smallResponse || f.bulk.Bytes() > 0 {
		return nil
	} else if f.report.Bytes() == 0 && !f.report.Grow(n) {
		return noRoomForReport(n)
	}
	f.bulk, f.report, f.isReport = f.report, admission.Claim{}, f.account != nil
	return nil
}

// setBulk says what is in use now.
func (f *footprint) setBulk(n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bulk.Set(n)
}

func (f *footprint) judge(fits bool) *api.Error {
	if fits {
		return nil
	}
	f.queue.Refused(admission.ErrMemory)
	return admission.ErrMemory
}

func (f *footprint) release() {
	f.small.Release()
	f.report.Release()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.bulk.Release()
	f.over = true
}
