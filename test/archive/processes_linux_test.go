package archive_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/checker"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/workload"
)

// patience is generous, because a busy machine must not fail a test.
const patience = 3 * time.Minute

const shipments, accounts = 50, 5

// region is a cluster of real processes, and its operator.
type region struct {
	*cluster.Cluster
	t   *testing.T
	cli string
}

func (r region) command(ctx context.Context, args string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, r.cli, strings.Fields(args)...)
	cmd.Env = append(os.Environ(), "KEELHAUL_TOKEN="+r.Credentials.Token, "KEELHAUL_URL="+r.Nodes[0].URL,
		"KEELHAUL_CA="+filepath.Join(string(r.Keys), "ca.crt"))
	return cmd
}

// keelhaul runs a command, and checks its exit code and what it says.
func (r region) keelhaul(args string, code int, says ...string) string {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	cmd := r.command(ctx, args)
	output, _ := cmd.CombinedOutput()
	for _, words := range append(says, "") {
		if cmd.ProcessState.ExitCode() != code || !strings.Contains(string(output), words) {
			r.t.Fatalf("keelhaul %s: want exit code %d and %q, got %v:\n%s", args, code, words, cmd.ProcessState,
				output)
		}
	}
	return string(output)
}

// killAt ends a command with SIGKILL once it says something.
func (r region) killAt(args, words string) {
	cmd := r.command(r.t.Context(), args)
	lines := bufio.NewScanner(must.Get(cmd.StderrPipe()))
	must.Do(r.t, cmd.Start())
	for lines.Scan() && !strings.Contains(lines.Text(), words) {
	}
	_ = cmd.Process.Kill() // it may have been quicker
	_ = cmd.Wait()
}

func (r region) newestCut(place string) archive.Cut {
	var status archive.Status
	must.Do(r.t, json.Unmarshal([]byte(r.keelhaul("archive status --json "+place, 0)), &status))
	return status.NewestCut
}

// awaitCut returns one that has all that has been acknowledged.
func (r region) awaitCut(place string) archive.Cut {
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		if cut := r.newestCut(place); cut.From.After(began) {
			return cut
		} else if time.Since(began) > patience {
			r.t.Fatal(r.keelhaul("archive status "+place, 0))
		}
	}
}

func (r region) read(actor string, state any) (read api.State) {
	for began := time.Now(); r.Nodes[0].Get(r.t.Context(), "/v1/actors/"+actor, &read) != nil; {
		time.Sleep(100 * time.Millisecond)
		if time.Since(began) > patience {
			r.t.Fatalf("%s cannot be read", actor)
		}
	}
	must.Do(r.t, json.Unmarshal(read.State, state))
	return read
}

// books adds up the shipments' fees and the accounts' charges.
func (r region) books() (fees, charged int64) {
	for n := range shipments {
		var s freight.Shipment
		r.read(fmt.Sprint("shipment/w0-", n), &s)
		fees += s.FeesCents
	}
	for n := range accounts {
		var a freight.Account
		r.read(fmt.Sprint("account/w0-", n), &a)
		charged += a.ChargedCents
	}
	return fees, charged
}

// startLoad returns what the clients see, and that recorder's zero.
func (r region) startLoad() (_ *checker.Recorder, began time.Time, stop func()) {
	recorder := checker.NewRecorder()
	began = time.Now().Add(-recorder.Now())
	config := workload.Config{Recorder: recorder, Credentials: r.Credentials, Shipments: shipments, Accounts: accounts}
	for _, n := range r.Nodes {
		config.Nodes = append(config.Nodes, workload.Node{Name: n.Name, URL: n.URL})
	}
	load := workload.New(config)
	ctx, cancel := context.WithCancel(r.t.Context())
	var loading sync.WaitGroup
	loading.Go(func() { load.Run(ctx) })
	return recorder, began, sync.OnceFunc(func() {
		cancel()
		loading.Wait()
		load.Close() // or its last sends would be tried again on the restored cluster
	})
}

// wantCut checks that the region has all that was acknowledged before a cut, and each fee with its charge.
func (r region) wantCut(cut archive.Cut, recorder *checker.Recorder, began time.Time) {
	positions := map[string]api.State{}
	for _, s := range recorder.History().Sends {
		if s.Served() && began.Add(s.Return).Before(cut.From) {
			if _, known := positions[s.Actor]; !known {
				positions[s.Actor] = r.read(s.Actor, new(any))
			}
			if positions[s.Actor].Position < s.Position {
				r.t.Fatalf("%+v was acknowledged before the cut %+v, and is lost", s.Exchange, cut)
			}
		}
	}
	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		fees, charged := r.books()
		if charged == fees && fees > 0 {
			break
		}
		if charged > fees || time.Since(start) > patience {
			r.t.Fatalf("the shipments have fees of %d cents, and the accounts were charged %d", fees, charged)
		}
	}
}

// Under load the cluster loses a node, the bucket for a while, and then all its nodes. The command that restores it is
// lost too.
func TestARegionIsRestoredFromS3(t *testing.T) {
	const place = "s3://west/parcelwise"
	bucket := startS3(t)
	r := region{clustertest.Start(t, cluster.Config{Nodes: 3, Shards: 6, Secure: true}), t,
		clustertest.Build(t, "cmd/keelhaul")}
	recorder, began, stopLoad := r.startLoad()
	defer stopLoad()

	r.keelhaul("archive status "+place, 1, "no archive in that place")
	r.keelhaul("archive start s3://No_Such_Bucket/parcelwise", 1, "cannot archive")
	r.keelhaul("archive start "+place+" --keep 1m --base-every 10s --wait 3m", 0, "kept for 1m", "It has a cut")
	r.keelhaul(`send shipment/ann carrier_event {"code":"scan"} --id 1 --timeout 1m`, 0)
	early := archive.Stamp(r.awaitCut(place).Until)
	r.keelhaul("erase shipment/ann --yes --timeout 1m", 0)

	r.Nodes[2].Kill()
	r.awaitCut(place)
	must.Do(t, r.Nodes[2].Start())
	bucket.signal(syscall.SIGSTOP)
	time.Sleep(5 * time.Second)
	r.keelhaul(`send shipment/bob carrier_event {"code":"scan"} --id 1 --timeout 1m`, 0)
	bucket.signal(syscall.SIGCONT)
	r.awaitCut(place)
	r.keelhaul("archive extract "+place+" s3://west/extracted --later-erasures undo --at "+early, 0, "--at "+early,
		"Wrote backup")
	r.keelhaul("backup verify s3://west/extracted", 0)
	r.keelhaul("archive lost "+place+" --at "+early, 0, `"actor":"shipment/ann"`, "Found 1 erasure")
	r.keelhaul("archive prune "+place, 0, "Deleted")

	r.awaitCut(place)
	time.Sleep(500 * time.Millisecond)
	for _, n := range r.Nodes {
		n.Kill()
	}
	stopLoad()
	for _, n := range r.Nodes[:2] {
		must.Do(t, n.EmptyDisk())
		must.Do(t, n.Start())
	}
	r.keelhaul("restore "+place+" --nodes 2", 2, "--at latest")
	r.keelhaul("restore "+place+" --nodes 2 --at 2020-01-01T00:00:00Z", 1, "its oldest is at")
	restore := "restore " + place + " --nodes 2 --shards 5 --at latest --scratch " + t.TempDir()
	r.killAt(restore, "Replaying")
	r.keelhaul(restore, 0, "Restored", "archive lost")
	r.keelhaul("archive start "+place, 1, "has the archive of cluster")

	r.wantCut(r.newestCut(place), recorder, began)
}

// Under load the standby loses a node and the bucket for a while, and then the primary is lost. So is the command
// that promotes the standby. The primary then comes back.
func TestAStandbyTakesOverFromS3(t *testing.T) {
	const place = "s3://west/parcelwise"
	bucket, cli := startS3(t), clustertest.Build(t, "cmd/keelhaul")
	east := region{clustertest.Start(t, cluster.Config{Nodes: 3, Shards: 5, Secure: true}), t, cli}
	west := region{clustertest.Start(t, cluster.Config{Nodes: 3, Secure: true}), t, cli}
	recorder, began, stopLoad := east.startLoad()
	defer stopLoad()
	found := "standby " + place + " --nodes 3"
	west.keelhaul(found, 1, "no archive in that place")
	east.keelhaul("archive start "+place+" --wait 3m", 0, "It has a cut")
	west.keelhaul(found, 1, "empty data folders")
	for _, n := range west.Nodes {
		n.Kill()
	}
	for _, n := range west.Nodes {
		must.Do(t, n.EmptyDisk())
		must.Do(t, n.Start())
	}
	west.keelhaul(found, 0, "following", "Applied")
	west.keelhaul(found, 0, "following")
	west.keelhaul(found+" --delay 1h", 1, "this --delay")
	east.keelhaul("promote --primary-is-down", 1, "in no standby")
	west.keelhaul("promote", 2, "Newest cut", "--primary-is-down")

	west.Nodes[2].Kill()
	bucket.signal(syscall.SIGSTOP)
	time.Sleep(3 * time.Second)
	bucket.signal(syscall.SIGCONT)
	must.Do(t, west.Nodes[2].Start())
	east.awaitCut(place)
	time.Sleep(500 * time.Millisecond)
	for _, n := range east.Nodes {
		n.Kill()
	}
	stopLoad()
	const promote = "promote --primary-is-down --timeout 2m"
	west.killAt(promote, "is sealed")
	var standby api.StandbyStatus
	must.Do(t, json.Unmarshal([]byte(west.keelhaul("standby status --json", 0)), &standby))
	west.keelhaul(promote+" --replaces "+standby.Primary, 0, "serves", "calls release")
	west.keelhaul(promote, 1, "this cluster is a primary")
	west.keelhaul("archive status "+place, 0, "Handed over to")
	west.wantCut(west.newestCut(place), recorder, began)

	for _, n := range east.Nodes {
		must.Do(t, n.Start())
	}
	for start := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		const send = `send shipment/ann carrier_event {"code":"scan"} --timeout 2s`
		said, err := east.command(t.Context(), send).CombinedOutput()
		if err == nil || time.Since(start) > patience {
			t.Fatalf("the old primary says: %s", said)
		} else if strings.Contains(string(said), "promoted in place of this one") {
			break
		}
	}
}
