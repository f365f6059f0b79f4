//go:build openbugs

package workers_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestBugGosWorkersHaveWhatTheirNodesSetupRead(t *testing.T) {
	m, file := mixed{t: t}, filepath.Join(t.TempDir(), "vat")
	must.Do(t, os.WriteFile(file, []byte("7"), 0o600))
	m.Cluster = clustertest.Start(t, cluster.Config{
		Program: clustertest.Build(t, "test/workers/taxed"), Nodes: 1, Args: []string{"--vat-file", file, "--always-in-workers"},
	})
	for i, percent := range []string{"7", "19"} {
		must.Do(t, os.WriteFile(file, []byte(percent), 0o600))
		m.replaceWorkers()
		path := fmt.Sprint("/v1/actors/invoice/", i)
		m.await(path+"/issue", "1", `{"Cents": 100}`, `"position":1`)
		if cents := m.await(path, "", "", `"Cents":(\d+)`); cents != "107" {
			t.Errorf("a node that started with 7%% has saved %s, with %s in the file", cents, percent)
		}
	}
}
