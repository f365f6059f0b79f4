package dev

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func TestBugDevDoesNotWaitForARemovedNode(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	node := func(name string) place {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/readyz" && name == "n2" {
				giveUp() // it would never be ready
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			_ = json.NewEncoder(w).Encode(api.Cluster{Initialized: true, Nodes: []api.Node{{Name: "n1", State: api.NodeAlive}}})
		}))
		t.Cleanup(server.Close)
		return place{Name: name, HTTP: server.Listener.Addr().String()}
	}
	if removed, err := bringUp(ctx, []place{node("n1"), node("n2")}); err != nil || removed["n1"] || !removed["n2"] {
		t.Errorf("these would be left out of the announcement: %v; %v", removed, err)
	}
}
