package main

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

// Only the proxy knows where the node is.
func TestBugSendPassesItsProxyBy(t *testing.T) {
	proxy, err := url.Parse(scripted(t, saying(200, `{"results": [{"status": 200, "position": 1}], "position": 1, "state": {}}`)))
	must.Do(t, err)
	for _, line := range []string{"send shipment/a payment", "get shipment/a"} {
		var log strings.Builder
		c := &cli{out: io.Discard, log: &log, proxy: http.ProxyURL(proxy)}
		if code := c.run(t.Context(), strings.Fields(line+" --url http://127.0.0.1:1")); code != exitOK {
			t.Errorf("%s exited %d: %s", line, code, &log)
		}
	}
}
