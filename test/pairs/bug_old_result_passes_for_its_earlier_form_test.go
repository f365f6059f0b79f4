//go:build openbugs

package pairs

import "testing"

// Before cluster version 11 a call's reply did not record its conversions. This one has marshalers that store
// the clock, and is taken for the type that it is converted from, which asks for actor.ReadsOldValues.
func TestBugOldResultPassesForItsEarlierForm(t *testing.T) { replayAt(t, []uint{10}, 631979) }
