package gateway_test

import (
	"net/http"
	"testing"
)

// The shard counts one recovery. The position is from a history that had two, and that a restore may have replaced.
func TestBugWatchTakesACountThatIsTooHigh(t *testing.T) {
	if got := call(recoveredGateway(t), beginWatch+"?from=9&recoveries=2", ""); got.Code != http.StatusServiceUnavailable {
		t.Errorf("a position from a history that this node does not know got %d", got.Code)
	}
}
