package placement

import "slices"

// AllBreaksDated reports whether [Settings.Breaks] has every restore and recovery that led to this history.
// Those before cluster version 12 have no date, and a table that is full may have dropped some.
func (s Settings) AllBreaksDated() bool {
	breaks := len(s.Breaks())
	if breaks == 0 {
		return s.Descent.TokenFloor == 0 && !s.CallsHeld() && s.CallsReleasedMs == 0
	}
	return breaks < keptHolds && !slices.Contains(s.CallHoldsMs, 0)
}
