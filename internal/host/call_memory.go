package host

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const (
	// Calls have a budget of their own, of one part in so many of [Config.Memory]. They hold it too long to share one with messages.
	callsPart = 2
	// serviceShare is how much of what is free there one service's calls may hold.
	serviceShare = 1. / 2
	// serviceReserve is what a service may hold whatever the others do, up to a quarter of the budget.
	// It is what one of the largest attempts takes, which must always be able to leave.
	serviceReserve = 3 * limits.Message
)

// callMemory is what one service's attempts have of that budget. They may last for minutes,
// so each service waits in a line of its own, and one that is slow keeps no other waiting.
type callMemory struct {
	budget *admission.Budget
	holder admission.Holder
	line   chan struct{} // held by the call that is next, or small calls would pass a large one for ever
}

func newCallMemory(budget *admission.Budget) *callMemory {
	return &callMemory{budget: budget, holder: admission.Holder{Share: serviceShare}, line: make(chan struct{}, 1)}
}

// attemptBytes is what an attempt holds: the call's row, and its decoded request. The service's slots are bound enough for small ones.
func attemptBytes(call *pb.Timer) int {
	return max(len(call.GetBody())+2*len(call.GetRequest())-covered, 0)
}

// claim takes so many bytes. If it must wait for them, it first calls letGo, since what waits must hold no row.
// It reports false if ctx ends first.
func (m *callMemory) claim(ctx context.Context, bytes int, letGo func()) (_ admission.Claim, ok bool) {
	claim := m.budget.Claim(&m.holder)
	if bytes == 0 {
		return claim, true
	}
	fits := func() bool {
		held := m.holder.Weight()
		return held == 0 || held+bytes <= min(serviceReserve, int(m.budget.Limit()/4)) || m.budget.Fits(admission.Promised, held, bytes)
	}
	select {
	case m.line <- struct{}{}:
		if ok = fits(); !ok {
			letGo()
		}
	default:
		if letGo(); !acquire(ctx, m.line) {
			return claim, false
		}
	}
	defer func() { <-m.line }()
	if ok = ok || m.budget.Await(ctx, fits); ok {
		claim.Set(bytes)
	}
	return claim, ok
}
