package clients_test

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/released"
)

// Each release's own programs, which check their answers, run against today's nodes.
func TestProgramsOnReleasedClientsGoOnWorking(t *testing.T) {
	t.Parallel()
	for _, release := range released.All {
		clients := filepath.Join(release.Source(t), "clients")
		t.Run("Python of "+release.Commit, func(t *testing.T) {
			t.Parallel()
			killNodesUnder(t, pythonWorkspaceOf(t, clients)("tests/under_faults.py"))
		})
		t.Run("TypeScript of "+release.Commit, func(t *testing.T) {
			t.Parallel()
			in := typeScriptWorkspaceOf(t, clients)
			run(t, in("node_modules/.bin/tsc"))
			run(t, in("node_modules/.bin/tsc", "-p", "test"))
			killNodesUnder(t, in("node", "build/under_faults.js"))
		})
		t.Run("Go of "+release.Commit, func(t *testing.T) {
			t.Parallel()
			var urls []string
			for _, n := range clustertest.Start(t, cluster.Config{}).Nodes {
				urls = append(urls, n.URL)
			}
			run(t, exec.Command(release.Build(t, "cmd/keelhaul"), "--url", strings.Join(urls, ","),
				"bench", "--rate", "500", "--keys", "100", "--warmup", "0s", "--duration", "1s"))
		})
	}
}
