// Package backup_test runs the operator's commands on clusters of real processes,
// with keys, and a server that speaks S3. The drills in package sim judge
// consistency under many more faults.
package backup_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/workload"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// patience is generous, because a busy machine must not fail a test.
const patience = 3 * time.Minute

const shipments, accounts = 50, 5

type stage struct {
	*testing.T
	*cluster.Cluster
	cli string
}

func (s stage) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// keelhaul runs a command, and checks its exit code and what it says.
func (s stage) keelhaul(input, args string, code int, says ...string) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, s.cli, append(strings.Fields(args), "--url", s.Nodes[0].URL, "--ca", filepath.Join(string(s.Keys), "ca.crt"))...)
	cmd.Env, cmd.Stdin = append(os.Environ(), "KEELHAUL_TOKEN="+s.Credentials.Token), strings.NewReader(input)
	output, _ := cmd.CombinedOutput()
	for _, words := range append(says, "") {
		if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(output), words) {
			s.Fatalf("keelhaul %s: want exit code %d and %q, got %v:\n%s", args, code, words, cmd.ProcessState, output)
		}
	}
}

// sum adds a field up over the workload's actors of one type.
func sum[S any](s stage, typ string, actors int, field func(S) int64) (total int64) {
	for n := range actors {
		var read api.State
		var state S
		s.must(s.Nodes[0].Get(s.Context(), fmt.Sprintf("/v1/actors/%s/w0-%d", typ, n), &read))
		s.must(json.Unmarshal(read.State, &state))
		total += field(state)
	}
	return total
}

func TestBackupToS3UnderLoadAndRestoreOnFewerNodes(t *testing.T) {
	objects := s3mem.New()
	server := httptest.NewServer(gofakes3.New(objects).Server())
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL_S3", server.URL)
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	s := stage{t, clustertest.Start(t, cluster.Config{Nodes: 3, Shards: 6, Secure: true}), clustertest.Build(t, "cmd/keelhaul")}
	s.must(objects.CreateBucket("backups"))

	// Each of these is larger than a page.
	large := fmt.Sprintf(`{"code": "scan", "note": %q}`, strings.Repeat("x", 900<<10))
	for i := range 3 {
		s.keelhaul(large, fmt.Sprint("send shipment/large carrier_event - --timeout 1m --id ", i), 0)
	}
	config := workload.Config{Recorder: checker.NewRecorder(), Credentials: s.Credentials, Shipments: shipments, Accounts: accounts}
	for _, n := range s.Nodes {
		config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
	}
	func() {
		load := workload.New(config)
		defer load.Close()
		ctx, stop := context.WithCancel(t.Context())
		var loading sync.WaitGroup
		defer loading.Wait()
		defer stop()
		loading.Go(func() { load.Run(ctx) })
		for sum(s, "shipment", shipments, func(s freight.Shipment) int64 { return s.Fees }) < 100 {
			time.Sleep(100 * time.Millisecond)
		}
		s.Nodes[2].Kill() // so the shards are failing over as the backup begins
		s.keelhaul("", "backup s3://backups/one", 0, "Copying: 6 of 6 shards", "Wrote backup")
	}()
	s.keelhaul("", "backup s3://backups/one", 1, "already")
	s.keelhaul("", "backup verify s3://backups/one", 0, "Verified")
	s.keelhaul("", "restore s3://backups/none --nodes 2", 1, "incomplete")
	s.keelhaul("", "restore s3://backups/one --nodes 2", 1, "empty data folders")

	for _, n := range s.Nodes[:2] {
		n.Kill()
		s.must(n.EmptyDisk())
	}
	for _, n := range s.Nodes[:2] {
		s.must(n.Start())
	}
	s.keelhaul("", "restore s3://backups/one --nodes 2 --shards 5", 0, "Verifying: 6 of 6", "Loading: 6 of 6", "Restored")
	s.keelhaul(large, "send shipment/large carrier_event - --timeout 1m --id 2 --json", 0, `"duplicate": true`, `"position": 3`)
	s.keelhaul("", "restore s3://backups/one --nodes 2", 1, "nothing was restored") // and loads nothing again

	fees := sum(s, "shipment", shipments, func(s freight.Shipment) int64 { return s.FeesCents })
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		charged := sum(s, "account", accounts, func(a freight.Account) int64 { return a.ChargedCents })
		if charged == fees && fees > 0 {
			break
		}
		if charged > fees || time.Since(start) > patience {
			t.Fatalf("the shipments have fees of %d cents, and the accounts were charged %d", fees, charged)
		}
	}
}
