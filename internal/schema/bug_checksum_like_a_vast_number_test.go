//go:build openbugs

package schema

import "testing"

func TestBugChecksumLikeAVastNumber(t *testing.T) {
	if err := DecodeRequest([]byte(`{"Ref":"12e45678"}`), new(scannedOffer)); err != nil {
		t.Errorf("a sound body is refused: %v", err)
	}
}
