package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

// The actor takes a turn while the health check is under way.
func TestBugCommandWatchSkipsBehindItsHealthCheck(t *testing.T) {
	var position atomic.Int64
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/healthz":
			position.Add(1)
		case r.URL.Query().Has("peek"):
			fmt.Fprintf(w, "id: %d\n\n", position.Load())
		default:
			saying(403, `{"status": 403, "code": "forbidden", "detail": "after turn `+r.Header.Get("Last-Event-Id")+`"}`)(w, r)
		}
	}))
	defer node.Close()
	expect(t, "watch shipment/a --url "+node.URL, exitFailed, "after turn 0")
	node.Close()
	expect(t, "watch shipment/a --url "+node.URL, exitUnavailable, node.URL)
}

func TestBugWatchLosesItsAdvice(t *testing.T) {
	node := httptest.NewServer(http.NotFoundHandler())
	defer node.Close()
	expect(t, "watch shipment/a --url "+strings.Replace(node.URL, "http:", "https:", 1), exitFailed, "write http://")
}
