package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The requests are a client's, which counts no recoveries for a position that it has not read.
func TestBugExpiredWatchGivesBadAdvice(t *testing.T) {
	g := recoveredGateway(t)
	expired := call(g, "GET /v1/actors/shipment/box/watch", "", api.HeaderLastEvent, "0", api.HeaderRecoveries, "0")
	if advice := expired.Body.String(); strings.Contains(advice, "watch from 9") || !strings.Contains(advice, "token") {
		t.Errorf("a watch from 1 got %d %s", expired.Code, advice)
	}
	if got := call(g, beginWatch, "", api.HeaderLastEvent, "8", api.HeaderRecoveries, "0"); got.Code != http.StatusGone {
		t.Errorf("a watch from the oldest turn got %d", got.Code)
	}
	token := fmt.Sprint(api.TokensPerRecovery + 1)
	if got := call(g, beginWatch, "", api.HeaderLastEvent, "9", api.HeaderRecoveries, "0", api.HeaderLastToken, token); got.Code != http.StatusOK {
		t.Errorf("a watch after that turn, with its token, got %d %s", got.Code, got.Body)
	}
}
