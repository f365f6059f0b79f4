package main

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugDrainBelievesAnEmptyNode(t *testing.T) {
	const (
		draining = `{"id": "c1", "node": "n1", "in_majority": true, "nodes": [{"name": "n4", "replicas": 19}]}`
		drained  = `{"id": "c1", "node": "n2", "in_majority": true, "nodes": [{"name": "n4"}]}`
	)
	for _, unadmitted := range []string{`{"node": "n1", "in_majority": false, "nodes": [{"name": "n4"}]}`, `{"node": "n1", "in_majority": false}`} {
		first := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				saying(200, draining)(w, r)
			} else {
				saying(200, unadmitted)(w, r)
			}
		})
		var asked atomic.Bool
		second := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			asked.Store(true)
			saying(200, drained)(w, r)
		})
		expect(t, "node drain n4 --url "+first+","+second, exitOK, "keeps nothing now")
		if !asked.Load() {
			t.Error("it took the word of a node that is in no cluster")
		}
	}
}

// A node that is cut off may not have heard of the newest members, so its list does not show that all have the keys.
func TestBugKeysCheckTrustsAStaleRoster(t *testing.T) {
	folder := keys.Folder(t.TempDir())
	expect(t, "keys new "+string(folder), exitOK, "")
	has := api.Keys{Fingerprint: must.Get(folder.Fingerprint()), Node: "n1", Cluster: "c1"}
	node := func(inMajority bool) string {
		return " " + string(folder) + " --url " + scripted(t, func(w http.ResponseWriter, r *http.Request) {
			view := api.Cluster{Standing: api.Standing{ID: "c1", Node: "n1", InMajority: inMajority}, Initialized: true, Nodes: []api.Node{{Name: "n1", URL: "http://" + r.Host}}}
			_ = json.NewEncoder(w).Encode(map[string]any{"/v1/keys": has, "/v1/cluster": view}[r.URL.Path])
		})
	}
	expect(t, "keys check"+node(true), exitOK, "n1 +current")
	expect(t, "keys check"+node(false), exitFailed, "may not know every node")
	expect(t, "keys rotate"+node(false), exitFailed, "nothing was changed")
}

// The files that the settings name may be those that the command is to make.
func TestBugKeysNewNeedsItsOwnOutput(t *testing.T) {
	folder := keys.Folder(t.TempDir())
	t.Setenv("KEELHAUL_CA", folder.Path(keys.CAFile))
	t.Setenv("KEELHAUL_TOKEN_FILE", folder.Path(keys.AdminTokenFile))
	expect(t, "keys new "+string(folder), exitOK, "for every node")
}
