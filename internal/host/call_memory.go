package host

import (
	"context"
	"sync"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const (
	// Calls have a budget of their own, of one part in so many of [Config.Memory]. They hold it too long to share one with messages.
	callsPart = 2
	// serviceShare is how much of what is free there one service's calls may hold.
	serviceShare = 1. / 2
	// serviceReserve is what a service may hold whatever the others do, up to a quarter of the budget and an equal part of the ceiling.
	// It is what one of the largest attempts takes.
	serviceReserve = 3 * limits.Message
	// callsCeiling is how many times the budget the reserves may add up to, however many services there are.
	// An attempt that is larger than its reserve waits while all calls hold that much.
	callsCeiling = 4
)

// callBudget is that budget. A service may go beyond it by its reserve, or below the ceiling by one attempt of any size.
type callBudget struct {
	*admission.Budget
	reserve int
	line    chan struct{} // held by the service that is next to go beyond both the budget and its reserve
}

func newCallBudget(memory int64, services int) *callBudget {
	limit := memory / callsPart
	reserve := min(serviceReserve, limit/4, callsCeiling*limit/int64(max(services, 1)))
	return &callBudget{admission.NewBudget(limit), int(reserve), make(chan struct{}, 1)}
}

// belowCeiling leaves out the size of the next attempt, which must be able to leave however large it is.
func (b *callBudget) belowCeiling() bool { return b.Used() < callsCeiling*b.Limit() }

// callMemory is what one service's attempts have of that budget. They may last for minutes,
// so each service waits in a line of its own, and one that is slow keeps no other waiting.
type callMemory struct {
	budget *callBudget
	holder admission.Holder
	line   chan struct{} // held by the call that is next, or small calls would pass a large one for ever
}

func newCallMemory(budget *callBudget) *callMemory {
	return &callMemory{budget: budget, holder: admission.Holder{Share: serviceShare}, line: make(chan struct{}, 1)}
}

// attemptBytes is what an attempt holds: the call's row, and its decoded request. The service's slots are bound enough for small ones.
func attemptBytes(call *pb.Timer) int {
	return max(len(call.GetBody())+2*len(call.GetRequest())-covered, 0)
}

// claim takes so many bytes. If it must wait for them, it first calls letGo, since what waits must hold no row.
// It reports false if ctx ends first.
func (m *callMemory) claim(ctx context.Context, bytes int, letGo func()) (_ admission.Claim, ok bool) {
	b, claim := m.budget, m.budget.Claim(&m.holder)
	if bytes == 0 {
		return claim, true
	}
	letGo = sync.OnceFunc(letGo)
	fits := func() bool { return b.Fits(admission.Promised, m.holder.Weight(), bytes) }
	reserved := func() bool { return m.holder.Weight()+bytes <= b.reserve }
	mayGrow := func() bool { return m.holder.Held() == 0 || reserved() || fits() }
	if !b.awaitTurn(ctx, m.line, mayGrow, letGo) {
		return claim, false
	}
	defer func() { <-m.line }()
	if !reserved() && !fits() {
		if !b.awaitTurn(ctx, b.line, b.belowCeiling, letGo) {
			return claim, false
		}
		defer func() { <-b.line }()
	}
	claim.Set(bytes)
	return claim, true
}

// awaitTurn waits to be the first in a line, and then for room. Unless it reports false, the caller must leave the line.
func (b *callBudget) awaitTurn(ctx context.Context, line chan struct{}, room func() bool, letGo func()) bool {
	select {
	case line <- struct{}{}:
		if room() {
			return true
		}
		letGo()
	default:
		if letGo(); !acquire(ctx, line) {
			return false
		}
	}
	if !b.Await(ctx, room) {
		<-line
		return false
	}
	return true
}
