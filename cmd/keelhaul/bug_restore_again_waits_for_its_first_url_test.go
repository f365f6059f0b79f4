package main

import (
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The first node has died since an earlier run founded the cluster.
func TestBugRestoreAgainWaitsForItsFirstURL(t *testing.T) {
	first := scripted(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	second := scripted(t, saying(200, `{"id": "c1", "node": "n2", "in_majority": true, "initialized": true, "restoring": true}`))
	c := &cli{urls: []string{first, second}, http: http.DefaultClient, timeout: time.Minute, log: io.Discard}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := c.foundUnlessRestoring(ctx, api.Init{Nodes: 3}); err != nil {
		t.Error(err)
	}
}
