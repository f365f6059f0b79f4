package gateway_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/gateway"
)

func TestWithoutKeysOnlyBrowsersAreHeldToTheNodesNames(t *testing.T) {
	c := config(t, new(fake))
	c.Hosts, c.Origins = []string{"freight.example"}, []string{"http://freight.example"}
	h := gateway.New(c)
	const read, send = "/v1/actors/shipment/box", "/v1/batch"
	for _, r := range []struct {
		who, line string
		headers   []string
		want      int
	}{
		{"a rebound page", "POST http://evil.example:7700" + send, []string{"Origin", "http://evil.example:7700"}, 403},
		{"a rebound page", "GET http://evil.example:7700" + read, []string{"Accept-Language", ""}, 403},
		{"another site", "POST http://10.0.0.1:7700" + send, []string{"Origin", "http://evil.example"}, 403},
		{"a sandboxed frame", "POST http://10.0.0.1:7700" + send, []string{"Origin", "null"}, 403},
		{"another local page", "POST http://localhost:7700" + send, []string{"Origin", "http://localhost:3000", "Sec-Fetch-Site", "same-site"}, 403},
		{"the console", "POST http://[::1]:7700" + send, []string{"Origin", "http://[::1]:7700", "Sec-Fetch-Site", "same-origin"}, 200},
		{"the console by name", "GET http://Freight.example" + read, []string{"Accept-Language", "en"}, 200},
		{"the console behind a proxy", "POST http://10.0.0.1:7700" + send, []string{"Origin", "http://freight.example"}, 200},
		{"curl behind a balancer", "POST http://any.example" + send, nil, 200},
		{"Node.js", "POST http://any.example" + send, []string{"Accept-Language", "*", "Sec-Fetch-Mode", "cors"}, 200},
		{"a health check", "GET http://any.example/healthz", []string{"Accept-Language", "en"}, 200},
	} {
		if w := call(h, r.line, batchOf(entry("box", "a")), r.headers...); w.Code != r.want {
			t.Errorf("%s: %s got %d %s", r.who, r.line, w.Code, w.Body)
		}
	}
}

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
