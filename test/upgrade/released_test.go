package upgrade_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
	"github.com/keelhaul/keelhaul/test/released"
	"github.com/keelhaul/keelhaul/test/upgrade/depot"
)

const (
	depotDir = "test/upgrade/depot"
	holdAt   = "KEELHAUL_CLUSTER_VERSION=" // and a version, or 0 for none
)

// A site is a cluster of real processes that begins on a release.
type site struct {
	*cluster.Cluster
	*books
	release                released.Release
	oldProgram, oldCommand string
	program, command       string
	held                   int // the version at which its cluster is held, if that is below the release's
}

func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	program, command := clustertest.Build(t, depotDir+"/serve"), clustertest.Build(t, "cmd/keelhaul")
	sites := map[string]*site{}
	for _, release := range released.All {
		sites[release.Commit] = &site{release: release}
		if release.ClusterVersion == journal.Baseline {
			sites[release.Commit+" below the baseline"] = &site{release: release, held: journal.Baseline - 1}
		}
	}
	for name, s := range sites {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			release := s.release
			s.program, s.oldProgram = program, release.Build(t, depotDir+"/serve", depotDir)
			s.command, s.oldCommand = command, release.Build(t, "cmd/keelhaul")
			s.found(t)
			s.stock()
			backup, inBackup := filepath.Join(t.TempDir(), "backup"), s.fees
			s.run(s.oldCommand, "backup", backup)
			s.send(http.StatusOK, "late", "pay", "pay", depot.Pay{})
			s.await("a call after the backup", func() bool { return len(s.bank.keysOf("late")) > 0 })

			switch {
			case release.FolderFormat == 1:
				s.refuseFolder()
			case release.ClusterVersion < journal.Baseline, s.held != 0:
				s.upgradeFolders()
			default:
				s.rollOut()
			}

			s.fees = inBackup
			s.restore(backup)
			s.audit()
			s.awaitSweep()
			s.audit()
			if release.ClusterVersion >= api.LineageVersion {
				s.send(http.StatusOK, "late", "pay", "pay", depot.Pay{})
				s.await("that call to be made again", func() bool { return s.state("late").Paid > 0 })
				s.same("the number of keys of a call that a restore has lost", len(s.bank.keysOf("late")), 1)
			}
		})
	}
}

func (s *site) found(t *testing.T) {
	s.books = &books{t: t, mu: new(sync.Mutex), http: &http.Client{Timeout: 10 * time.Second}, bank: &bank{keys: map[string]map[string]bool{}}}
	env := []string{"DEPOT_BROKEN=true"}
	if s.held != 0 {
		env = append(env, fmt.Sprint(holdAt, s.held))
	}
	s.Cluster = clustertest.Start(t, cluster.Config{
		Program: s.oldProgram, Shards: 4, Payments: s.bank, Env: env, Args: []string{"--memory", "256MiB"},
	})
	for _, n := range s.Nodes {
		s.urls = append(s.urls, n.URL)
	}
}

func (s *site) run(command string, args ...string) {
	s.t.Helper()
	if output, err := exec.Command(command, append([]string{"--url", s.urls[0]}, args...)...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s: %v\n%s", args[0], err, output)
	}
}

// start runs the old program, which is broken, or the new one, which is mended.
func (s *site) start(program string, nodes ...*cluster.Node) {
	for _, n := range nodes {
		s.prepare(program, n)
		must(s.t, n.Start())
	}
}

func (s *site) prepare(program string, n *cluster.Node) {
	n.Program, n.Env = program, nil
	if program == s.program {
		n.Env = []string{"DEPOT_BROKEN=", holdAt + "0"}
	}
}

func (s *site) awaitWhole() {
	s.t.Helper()
	must(s.t, s.AwaitWhole(s.t.Context()))
}

// awaitSweep waits until every old value has been rewritten.
func (s *site) awaitSweep() {
	s.t.Helper()
	s.await("the sweep to end", func() bool {
		var view api.Cluster
		s.get("/v1/cluster", &view)
		return !view.Sweeping
	})
	var left struct{ Values []json.RawMessage }
	if s.get("/v1/values/old", &left); len(left.Values) > 0 {
		s.t.Errorf("the sweep has left %s", left.Values)
	}
}

// wantRefusal starts a program that must exit, say why, and leave the folder as it was.
func (s *site) wantRefusal(program string, n *cluster.Node, words string, env ...string) {
	before := readFolder(s.t, n.Data())
	s.prepare(program, n)
	n.Env = append(n.Env, env...)
	must(s.t, n.Start())
	s.await(n.Name+" to exit", func() bool { return !n.Running() })
	log, err := os.ReadFile(n.Log)
	must(s.t, err)
	if !strings.Contains(string(log), words) || n.ExitCode() == 0 || !maps.Equal(before, readFolder(s.t, n.Data())) {
		s.t.Errorf("%s did not fail with %q, or has changed its folder", n.Name, words)
	}
}

func (s *site) refuseFolder() {
	s.Nodes[0].Kill()
	s.wantRefusal(s.program, s.Nodes[0], "take a backup with its `keelhaul backup`")
}

func (s *site) upgradeFolders() {
	t, last := s.t, s.Nodes[2]
	stopCharging := s.keepCharging()
	defer stopCharging()

	// A rolling deploy stops at its first node, and is rolled back.
	must(t, last.Terminate(t.Context()))
	if s.release.ClusterVersion < 11 { // its values need a word on their marshalers, which this program lacks
		s.wantRefusal(clustertest.Build(t, "test/audit/depot"), last, "actor.UnchangedMarshalers[Crate]()")
	}
	before := readFolder(t, last.Data())
	s.start(s.program, last)
	s.await("the new node to say why it waits", func() bool {
		return strings.Contains(fmt.Sprint(last.Get(t.Context(), "/readyz", nil)), "The earlier release still runs on n1, n2")
	})
	if err := last.Post(t.Context(), "/v1/cluster/recover", api.Recover{}, nil); !api.HasCode(err, api.CodeConflict) {
		t.Errorf("beside a working cluster, recover got %v", err)
	}
	must(t, last.Terminate(t.Context()))
	if !maps.Equal(before, readFolder(t, last.Data())) {
		t.Error("a node that waited has changed its folder")
	}
	s.start(s.oldProgram, last)
	s.awaitWhole()

	// One node stops cleanly, and misses the last entries. The others are killed at work, one before it has applied all.
	must(t, last.Terminate(t.Context()))
	fees := s.state(box(0)).Fees
	s.await("more fees", func() bool { return s.state(box(0)).Fees > fees+5 })
	var folders []map[string]string
	for _, n := range s.Nodes[:2] {
		n.Pause()
	}
	for _, n := range s.Nodes {
		n.Kill()
		folders = append(folders, readFolder(t, n.Data()))
	}
	atTheStop := s.copy()

	s.bank.setOpen(true)
	s.start(s.program, s.Nodes[1], last)
	stopCharging()
	s.audit()
	s.await("the version to pass the baseline, with a node away", func() bool { return s.version() == journal.Baseline+1 })
	if s.release.FolderFormat == 5 { // it shares the wire version of a release that rolls
		s.refuseLatecomer(s.Nodes[0])
	}
	s.wantRefusal(s.oldProgram, s.killed(last), "run the version that wrote it")
	s.start(s.program, s.Nodes...)
	s.awaitWhole()
	s.await("the version to rise", func() bool { return s.version() == journal.Version })
	s.awaitSweep()
	s.audit()
	s.refuseOldCommand()

	for round := range *cutRounds {
		t.Run("through power cuts", func(t *testing.T) { cutPower(t, atTheStop, folders, round) })
	}
}

// refuseLatecomer starts the old program on a folder that has missed the upgrade. It must be told why
// it cannot take part, and the others must go on. It could misread their entries, or write what they have outgrown.
func (s *site) refuseLatecomer(n *cluster.Node) {
	n.Env = []string{holdAt + "0"}
	before, err := os.ReadFile(n.Log)
	must(s.t, err)
	must(s.t, n.Start())
	s.await("the old node to be told", func() bool {
		log, _ := os.ReadFile(n.Log)
		return strings.Contains(string(log[len(before):]), "run the same release of Keelhaul on both")
	})
	s.chargeEveryBox()
	if n.Get(s.t.Context(), "/readyz", nil) == nil {
		s.t.Error("the old node says that it is ready")
	}
	n.Kill()
}

// chargeEveryBox returns once each has taken some more fees.
func (s *site) chargeEveryBox() {
	defer s.keepCharging()()
	s.awaitMoreFees()
}

func (s *site) awaitMoreFees() {
	for i, before := range s.copy().fees {
		s.await("more fees", func() bool { return s.state(box(i)).Fees > len(before)+5 })
	}
}

// rollOut upgrades one node at a time, under load. First it holds the version, does all the pending work, and goes
// back: the release's nodes would stop at any entry or file that had not waited for its version.
func (s *site) rollOut() {
	s.bank.setOpen(true)
	s.roll(s.program, fmt.Sprint(holdAt, s.release.ClusterVersion))
	s.audit()
	s.same("the version that is held", s.version(), s.release.ClusterVersion)
	s.run(s.oldCommand, "backup", filepath.Join(s.t.TempDir(), "backup"))
	s.roll(s.oldProgram)
	s.run(s.command, "backup", filepath.Join(s.t.TempDir(), "backup"))
	s.audit()
	s.roll(s.program)
	s.await("the version to rise", func() bool { return s.version() == journal.Version })
	s.audit()
	s.refuseOldCommand()
}

// refuseOldCommand checks that a command which would drop a part of a backup neither takes nor restores one. A schedule may still run it.
func (s *site) refuseOldCommand() {
	if s.release.ClusterVersion >= api.OriginVersion {
		return // it drops nothing
	}
	backup := filepath.Join(s.t.TempDir(), "backup")
	wantRefusal := func(why string, args ...string) {
		said, err := exec.Command(s.oldCommand, append([]string{"--url", s.urls[0]}, args...)...).CombinedOutput()
		if err == nil || !strings.Contains(string(said), why) {
			s.t.Fatalf("the old command's %s ended with %v: %s", args[0], err, said)
		}
	}
	wantRefusal("use the command of the nodes' release", "backup", backup)
	s.run(s.command, "backup", backup)
	wantRefusal("use a newer one", "restore", backup, "--nodes", "3")
}

// roll gives each node in turn a mended program, and has every box take fees at each step. One node is killed for it.
func (s *site) roll(program string, env ...string) {
	defer s.keepCharging()()
	for i, n := range s.Nodes {
		if i == 1 {
			n.Kill()
		} else {
			must(s.t, n.Terminate(s.t.Context()))
		}
		n.Program, n.Env = program, append(env, "DEPOT_BROKEN=")
		must(s.t, n.Start())
		s.awaitWhole()
		s.awaitMoreFees()
		if aside, _ := os.ReadDir(filepath.Join(n.Data(), "set-aside")); len(aside) > 0 {
			s.t.Errorf("%s has set its disk aside", n.Name)
		}
	}
}

func (s *site) version() int {
	var view api.Cluster
	s.get("/v1/cluster", &view)
	return int(view.Version)
}

func (s *site) killed(n *cluster.Node) *cluster.Node {
	n.Kill()
	return n
}

func (s *site) restore(backup string) {
	for _, n := range s.Nodes {
		must(s.t, s.killed(n).EmptyDisk())
	}
	s.bank.setOpen(true)
	s.start(s.program, s.Nodes...)
	s.run(s.command, "restore", backup, "--nodes", "3", "--shards", "2")
	s.awaitWhole()
	s.run(s.command, "calls", "release", "--yes")
}

// readFolder returns the contents of each file, by its path.
func readFolder(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(filepath.Join(dir, path))
		files[path] = string(data)
		return err
	}))
	return files
}

// The same program is told the same by today's nodes, whichever release's client it is built on.
func TestProgramsOnReleasedGoClientsGoOnWorking(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, cluster.Config{Program: clustertest.Build(t, depotDir+"/serve"), Nodes: 1}).Nodes[0]
	const label = `{"Text":"é\u003c","Bytes":"AP8=","At":"2001-09-09T01:46:40.000000005Z","Weight":0,"Missing":null,"Stops":{"a":[1]}}`
	const want = "fee a 1\nfee b 2\nfee a 1\nrefused true\n" +
		`state {"Fees":2,"Ticks":0,"Rung":0,"Paid":0,"Label":` + label + `,"Charged":0,"Jammed":null}` + "\n" +
		"a " + label + "\nb " + label + "\nturn 1 fee applied\nturn 2 fee applied\nturn 3 fee refused\nwatched 2 b\n"
	for _, release := range released.All {
		told, err := exec.Command(release.Build(t, depotDir+"/call", depotDir), node.URL, release.Commit).CombinedOutput()
		if got := strings.ReplaceAll(string(told), `"Jammed":[]`, `"Jammed":null`); err != nil || got != want {
			t.Errorf("the client of %s ended with %v, and was told\n%s", release.Commit, err, told)
		}
	}
}
