//go:build openbugs

package pairs

import "testing"

// Beneath JSON methods, an omitzero struct that is read as its zero is not written again, and so passes for a member
// that the type has no field for.
func TestBugZeroStructIsRefused(t *testing.T) { replay(t, 2267, 2985) }
