package main

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestBugWatchLosesItsAdvice(t *testing.T) {
	node := httptest.NewServer(http.NotFoundHandler())
	defer node.Close()
	expect(t, "watch shipment/a --url "+strings.Replace(node.URL, "http:", "https:", 1), exitFailed, "write http://")
}
