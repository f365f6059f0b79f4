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
