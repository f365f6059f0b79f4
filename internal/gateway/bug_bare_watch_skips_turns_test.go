//go:build openbugs

package gateway_test

import (
	"net/http"
	"testing"
)

// The request names a position, and neither a token nor a count of recoveries, as curl and earlier clients do.
func TestBugBareWatchSkipsTurns(t *testing.T) {
	if got := call(recoveredGateway(t, 8), beginWatch+"?from=9", ""); got.Code != http.StatusGone {
		t.Errorf("a position that may be from before the recovery got %d", got.Code)
	}
}
