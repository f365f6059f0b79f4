package placement

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// CallsHeld reports whether calls wait for an operator. Every restore and recovery founds a history,
// which nobody has released. So nothing has to set the hold, and a release cannot outlast its own.
func (s Settings) CallsHeld() bool { return s.History != s.CallsReleased }

// Hold is the id by which operators know the hold, or empty if calls are not held.
func (s Settings) Hold() string {
	if !s.CallsHeld() {
		return ""
	}
	return s.History.String()
}

// CallsUnsettled reports whether a hold has ended, and no operator has said that every lost call is accounted for.
// Work from before that release may yet make such a call again, under another key.
//
// Only that word is stored, and with its history. So a release by a version that has no place for it
// leaves the books unsettled, and so does the next loss.
func (s Settings) CallsUnsettled() bool {
	return !s.CallsHeld() && s.CallsReleasedMs != 0 && s.CallsSettled != s.History
}

// Unsettled is the id of the last hold while [Settings.CallsUnsettled], and otherwise empty.
func (s Settings) Unsettled() string {
	if !s.CallsUnsettled() {
		return ""
	}
	return s.History.String()
}

// HasEarlierLosses reports whether the last restore or recovery followed another. It may then have gone back to a time
// at which that one was not settled, and have undone what settled it. The table cannot tell, since a shard can go back
// further than the table does.
func (s Settings) HasEarlierLosses() bool { return len(s.CallHoldsMs) > 1 }

// firstRelease is the history of a cluster that is founded, unless it is from a backup.
func (c Charter) firstRelease() ident.History {
	if c.Backup != "" {
		return 0
	}
	return c.History
}

const (
	// HoldDatesVersion is the first cluster version whose table says when a hold began.
	HoldDatesVersion = 12
	// keptHolds is how many the table remembers.
	keptHolds = 16
)

// HoldDates has the dates at which holds began and ended, in turn. Their count is odd while calls are held.
func (s Settings) HoldDates() []int64 {
	dates := slices.Clone(s.CallHoldsMs)
	if !s.CallsHeld() && s.CallsReleasedMs == 0 {
		return nil
	} else if len(dates) == 0 { // an earlier version did not note when that hold began
		dates = []int64{0}
	}
	if !s.CallsHeld() {
		dates = append(dates, s.CallsReleasedMs)
	}
	return dates
}

// Breaks has the known dates of the restores and recoveries that led to this history. Each began a hold.
func (s Settings) Breaks() (dates []int64) {
	for hold := range slices.Chunk(s.CallHoldsMs, 2) {
		if hold[0] != 0 {
			dates = append(dates, hold[0])
		}
	}
	return dates
}

// WithHoldFrom is CallHoldsMs for a history that is founded now, and follows these settings.
func (s Settings) WithHoldFrom(now time.Time) []int64 { return s.WithHoldAfter(s.HoldDates(), now) }

// WithHoldAfter is CallHoldsMs for a history that is founded now, and follows one with those [Settings.HoldDates].
func (s Settings) WithHoldAfter(dates []int64, now time.Time) []int64 {
	if len(dates)%2 == 0 {
		dates = append(slices.Clip(dates), now.UnixMilli())
	} else { // one hold ends as the next begins, which is all one to calls
		seam := max(now.UnixMilli(), dates[len(dates)-1]+1)
		dates = append(slices.Clip(dates), seam, seam)
	}
	for i := 1; i < len(dates) && len(dates) > 2*keptHolds; i += 2 { // so seams are the first to make room
		if dates[i] == dates[i+1] {
			dates = slices.Delete(dates, i, i+2)
		}
	}
	return dates[max(len(dates)-(2*keptHolds-1), 0):]
}
