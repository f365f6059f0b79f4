//go:build openbugs

package schema

import "testing"

// Probes cannot always tell a member that is not read from one that is read as the default.
func TestBugUnmarshalerHidesWhatItReads(t *testing.T) {
	if err := DecodeRequest([]byte(`{"Speed":"normal"}`), new(booking)); err != nil {
		t.Errorf("another name for the default is refused: %v", err)
	}
}
