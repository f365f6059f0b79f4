package backup

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A restore is run again, and its first node has come back with an empty folder.
func TestBugRestoreAgainBelievesAnEmptyNode(t *testing.T) {
	showing := func(view api.Cluster) string {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(view) }))
		t.Cleanup(node.Close)
		return node.URL
	}
	target := Target{Cluster: &Cluster{HTTP: http.DefaultClient}}
	target.Found = func(_ context.Context, request api.Init) error {
		target.URLs = []string{showing(api.Cluster{}), showing(api.Cluster{Initialized: true, Restoring: true, Attempt: request.Restore.Backup})}
		return api.Errorf(api.CodeAlreadyInitialized, "the cluster is already founded")
	}
	if _, err := target.found(t.Context(), &Manifest{ID: "b1"}); err != nil {
		t.Error(err)
	}
}
