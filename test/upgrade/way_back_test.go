package upgrade_test

import (
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/released"
)

// An operator who goes back has most likely replaced the command already.
func TestNewCommandRestoresIntoNodesOfEarlierReleases(t *testing.T) {
	t.Parallel()
	command := clustertest.Build(t, "cmd/keelhaul")
	for _, release := range released.All {
		if release.FolderFormat == 1 { // its folders are never converted, and its nodes take rows only from their own command
			continue
		}
		t.Run(release.Commit, func(t *testing.T) {
			t.Parallel()
			s := &site{oldProgram: release.Build(t, depotDir+"/serve", depotDir)}
			s.found(t)
			s.send(http.StatusOK, "kept", "fee", "fee", fee(0, 0))
			backup := filepath.Join(t.TempDir(), "backup")
			s.run(release.Build(t, "cmd/keelhaul"), "backup", backup)
			for _, n := range s.Nodes {
				must(t, s.killed(n).EmptyDisk())
			}
			s.start(s.oldProgram, s.Nodes...)

			if release.ClusterVersion < 11 {
				said, err := exec.Command(command, "--url", s.urls[0], "restore", backup, "--nodes", "3", "--tokens-above", fmt.Sprint(api.DatedTokens)).CombinedOutput()
				if err == nil || !strings.Contains(string(said), "cannot put tokens above") {
					t.Fatalf("with a token that these nodes cannot exceed, the restore ended with %v: %s", err, said)
				}
			}
			s.run(command, "restore", backup, "--nodes", "3")
			s.awaitWhole()
			s.same("the fees", s.state("kept").Fees, 1)
		})
	}
}
