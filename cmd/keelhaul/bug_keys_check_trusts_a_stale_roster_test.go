package main

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/transport/keys"
	"github.com/keelhaul/keelhaul/test/must"
)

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
