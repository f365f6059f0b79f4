package gateway_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/gateway"
)

// A web page cannot send to, or operate, a cluster without keys, although a browser makes a POST of
// text/plain to any address without asking first.
func TestBugCrossSite(t *testing.T) {
	f := new(fake)
	h := gateway.New(config(t, f))
	fromAPage := []string{"Content-Type", "text/plain;charset=UTF-8", "Origin", "https://elsewhere.invalid", "Sec-Fetch-Site", "cross-site", "Sec-Fetch-Mode", "no-cors"}

	if w := call(h, "POST /v1/batch", batchOf(entry("box", "a")), fromAPage...); len(f.sends) > 0 {
		t.Errorf("another site's batch was applied: %d %s", w.Code, w.Body)
	}
	if w := call(h, "POST /v1/cluster/nodes", `{"name": "n2", "action": "drain"}`, fromAPage...); w.Code == 200 {
		t.Error("another site drained a node")
	}
}
