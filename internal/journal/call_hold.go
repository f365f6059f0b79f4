package journal

import (
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// CallHold is where the cluster stands with the hold that follows a restore or a recovery.
type CallHold struct {
	Held       bool
	ReleasedMs int64 // the date of the last release, or 0
	// HoldsMs has the dates at which holds began and ended, up to the beginning of the last. Nobody noted when
	// a hold began before cluster version 12. The first date is then 0, or if that hold is the last, there is none.
	HoldsMs []int64
	// AfterLoss says that the cluster has had a restore or a recovery. A lost message may be sent again at any time.
	AfterLoss bool
	// Unsettled says that the hold is over, and a service may still have a lost call's key for which nobody has accounted.
	Unsettled bool
	// Services are the holds that an operator has put on single services.
	Services api.ServiceHolds
}

// Hold is the hold as it is now.
func (s *tenure) Hold() CallHold {
	if s.CallHold == nil {
		return CallHold{}
	}
	return s.CallHold()
}

// markOfNews is the [pb.Scope.AfterReleaseMs] of a client's message that comes now. A release is the operator's word
// that all lost messages have been sent again, so the work of a later one repeats nothing.
func (s *tenure) markOfNews() int64 {
	hold := s.Hold()
	if !hold.Unsettled || !s.mayWrite(callDoubtsVersion) {
		return 0
	}
	return hold.ReleasedMs
}

// covers reports whether a call that is made now, by work of that scope, may stand in for a lost one.
func (h CallHold) covers(work *pb.Scope) bool {
	return h.Held || h.Unsettled && work.GetAfterReleaseMs() != h.ReleasedMs
}

// covered is [CallHold.covers] for a call that has been made. A host of version 12 noted only whether calls were held.
func (h CallHold) covered(call *pb.Timer) bool {
	return call.Call.GetMadeHeld() || h.Unsettled && h.covers(call.Scope) && call.Call.GetMadeMs() >= h.ReleasedMs
}

// DeadlineMs is the date from which a call must not leave by itself, or [Never]. The time that it had left
// before a hold counts from the release. The call then ends unanswered, unless it is [CallHold.Undated].
func (h CallHold) DeadlineMs(call *pb.Timer) int64 {
	if h.Held || call.Call.GetDeadlineMs() == 0 {
		return Never
	}
	deadline := call.Call.DeadlineMs
	for dates := range slices.Chunk(h.HoldsMs, 2) {
		fromMs, toMs := max(dates[0], call.Call.CountedMs), h.ReleasedMs
		if len(dates) == 2 {
			toMs = dates[1]
		}
		if dates[0] != 0 && fromMs <= deadline {
			deadline += max(toMs-fromMs, 0)
		}
	}
	return deadline
}

// Undated reports whether a call's deadline may have paused under a hold whose beginning is not known.
// Once [CallHold.DeadlineMs] has passed, nothing says whether such a call has time left.
func (h CallHold) Undated(call *pb.Timer) bool {
	switch {
	case call.Call.GetDeadlineMs() == 0, len(h.HoldsMs) > 0 && h.HoldsMs[0] != 0:
		return false
	case len(h.HoldsMs) > 1:
		return call.Call.CountedMs < h.HoldsMs[1]
	}
	return h.Held || call.Call.CountedMs < h.ReleasedMs
}

// ShownDeadlineMs is [CallHold.DeadlineMs], but under a hold it gives a deadline that had surely passed before
// that began. Such a call will not leave.
func (h CallHold) ShownDeadlineMs(call *pb.Timer) int64 {
	if h.Held && len(h.HoldsMs) > 0 && !h.Undated(call) {
		beganMs := h.HoldsMs[len(h.HoldsMs)-1]
		deadline := CallHold{HoldsMs: h.HoldsMs}.DeadlineMs(call)
		if deadline < max(beganMs, call.Call.GetCountedMs()) {
			return deadline
		}
	}
	return h.DeadlineMs(call)
}

// CountTime brings a call's deadline up to date, as of a moment before it. It cannot for an undated one.
func (h CallHold) CountTime(call *pb.Timer, nowMs int64) {
	if deadline := h.DeadlineMs(call); deadline != Never && !h.Undated(call) {
		call.Call.DeadlineMs, call.Call.CountedMs = deadline, max(nowMs, h.ReleasedMs)
	}
}

// NeverSent reports whether any host can know that a call's key has not reached its service. The call was made under that
// service's hold, and no attempt begins before [Begin] is committed. A restore or a recovery may have lost that.
func (h CallHold) NeverSent(call *pb.Timer) bool {
	return call.Call.GetUnbegun() && call.Call.UnsentUnder != 0 && !h.AfterLoss
}

// Begin clears the way for the first attempt at a call that was made under its service's hold.
func Begin(s *Session, call *pb.Timer) {
	if call.Call.UnsentUnder != 0 {
		call.Call.UnsentUnder = uint64(s.token)
	}
	call.Call.Unbegun, call.DueMs = false, s.AgeMs()
}

// MayRepeat reports whether a call has been under a hold. Turns that were lost may then have made it, or seen it through.
func (h CallHold) MayRepeat(call *pb.Timer) bool {
	return h.Held || h.covered(call) || call.Call.GetMadeMs() < h.ReleasedMs
}
