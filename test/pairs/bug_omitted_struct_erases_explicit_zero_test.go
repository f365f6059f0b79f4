//go:build openbugs

package pairs

import "testing"

// A pointer to zero lies in an omitzero struct. The other release has no pointer there, so to it the whole struct is zero.
// It leaves that out, and the pointer comes back nil.
func TestBugOmittedStructErasesExplicitZero(t *testing.T) { replay(t, 8941) }
