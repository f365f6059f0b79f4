package main

import (
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// listingNode gives empty pages. Its /v1/cluster never changes, like that of a node that was given up.
func listingNode(t *testing.T, page func(http.Header, *http.Request)) string {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.HeaderCluster, "c1")
		if r.URL.Path == "/v1/cluster" {
			fmt.Fprint(w, `{"id":"c1","history":"a","nodes":[]}`)
			return
		}
		w.Header().Set(api.HeaderHistory, "a")
		page(w.Header(), r)
		fmt.Fprint(w, `{"actors":[]}`)
	}))
	t.Cleanup(node.Close)
	return node.URL
}

func TestAnExportKeepsToOneHistory(t *testing.T) {
	for _, changed := range []string{api.HeaderCluster, api.HeaderHistory} {
		var pages atomic.Int32
		url := listingNode(t, func(h http.Header, _ *http.Request) {
			if pages.Add(1) > 2 {
				h.Set(changed, "b")
			}
		})
		wantSaid(t, "export shipment --url "+url, "", exitFailed, "recovered or replaced")
	}
}

// Such a node's pages name no history.
func TestAnExportThroughAnEarlierReleaseKeepsToOneHistory(t *testing.T) {
	for recoveredAfter, exit := range map[int32]int{1: exitFailed, 2: exitFailed, math.MaxInt32: exitOK} {
		var pages atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(api.HeaderCluster, "c1")
			if r.URL.Path != "/v1/cluster" {
				pages.Add(1)
				fmt.Fprint(w, `{"actors":[]}`)
			} else if pages.Load() > recoveredAfter {
				fmt.Fprint(w, `{"id":"c1","node":"n1","in_majority":true,"history":"b","nodes":[]}`)
			} else {
				fmt.Fprint(w, `{"id":"c1","node":"n1","in_majority":true,"history":"a","nodes":[]}`)
			}
		}))
		t.Cleanup(node.Close)
		wantSaid(t, "export shipment --url "+node.URL, "", exit, map[int]string{exitFailed: "recovered or replaced"}[exit])
	}
}

func TestAnExportSavesTheHistoryOfItsPages(t *testing.T) {
	t.Parallel()
	var pages atomic.Int32
	url := listingNode(t, func(h http.Header, r *http.Request) {
		h.Set(api.HeaderHistory, "b")
		if n := pages.Add(1); n == 2 {
			time.Sleep(saveEvery)
		} else if n > 2 {
			<-r.Context().Done()
		}
	})
	file := filepath.Join(t.TempDir(), "out")
	var saved []byte
	runUntil(t, "export shipment -o "+file+" --url "+url, "", func() bool { saved, _ = os.ReadFile(file + ".resume"); return len(saved) > 0 })
	if !strings.Contains(string(saved), "/c1/b") {
		t.Errorf("it would resume from %s", saved)
	}
}

func TestAnExportOutlastsItsNodesRestart(t *testing.T) {
	t.Parallel()
	var first atomic.Pointer[time.Time]
	url := listingNode(t, func(http.Header, *http.Request) {
		if !first.CompareAndSwap(nil, new(time.Now())) && time.Since(*first.Load()) < time.Second {
			panic(http.ErrAbortHandler)
		}
	})
	wantSaid(t, "export shipment --timeout 1m --url "+url, "", exitOK)
}
