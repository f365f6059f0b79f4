package gateway_test

import (
	"net/http"
	"testing"
)

// The request names a position, and neither a token nor a count of recoveries, as curl and earlier clients do.
func TestBugBareWatchSkipsTurns(t *testing.T) {
	if got := call(recoveredGateway(t), beginWatch+"?from=9", ""); got.Code != http.StatusGone {
		t.Errorf("a position that may be from before the recovery got %d", got.Code)
	}
}

func TestAWatchThatSaysWhichHistoryItMeansGoesOn(t *testing.T) {
	for _, query := range []string{"", "?from=9&recoveries=1"} {
		if got := call(recoveredGateway(t), beginWatch+query, ""); got.Code != http.StatusOK {
			t.Errorf("%q got %d", query, got.Code)
		}
	}
	if got := call(recoveredGateway(t), beginWatch+"?from=9&recoveries=1", "", "Last-Event-ID", "9"); got.Code != http.StatusOK {
		t.Errorf("the same request, resumed, got %d", got.Code)
	}
}
