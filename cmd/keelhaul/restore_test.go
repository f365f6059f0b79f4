package main

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The first node stays dead, and the second is not back in its cluster until after the command has begun.
func TestBugRestoreAgainStillWaitsForItsFirstURL(t *testing.T) {
	var asked atomic.Int32
	first := scripted(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	second := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodGet {
			t.Errorf("the second node got %s %s", r.Method, r.URL)
		}
		view := `{"id": "c1", "node": "n2", "in_majority": true, "initialized": true, "restoring": true}`
		if asked.Add(1) <= 2 {
			view = `{"node": "n2"}`
		}
		saying(200, view)(w, r)
	})
	c := &connection{urls: []string{first, second}, http: http.DefaultClient, timeout: time.Minute}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := foundUnlessRestoring(ctx, c, io.Discard, api.Init{Nodes: 3, Restore: &api.Restore{}})
	if !api.HasCode(err, api.CodeAlreadyInitialized) {
		t.Errorf("got %v, and not that the cluster is founded", err)
	}
}

// The first node has died since an earlier run founded the cluster.
func TestBugRestoreAgainWaitsForItsFirstURL(t *testing.T) {
	first := scripted(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	second := scripted(t, saying(200, `{"id": "c1", "node": "n2", "in_majority": true, "initialized": true, "restoring": true}`))
	c := &connection{urls: []string{first, second}, http: http.DefaultClient, timeout: time.Minute}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := foundUnlessRestoring(ctx, c, io.Discard, api.Init{Nodes: 3}); err != nil {
		t.Error(err)
	}
}
