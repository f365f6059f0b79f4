package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// The three failures on seven nodes. Only the promises are held to, since the
// targets are about speed.
func TestSmallDrills(t *testing.T) {
	for name, hold := range map[string]time.Duration{"pause": 0, "storm-timers": 6 * time.Second, "split-directory": 10 * time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			unchecked := []checker.Name{checker.Disks, checker.Minority}
			if name == "split-directory" {
				clustertest.NeedIsolation(t)
				unchecked = unchecked[:1]
			}
			site := Site{Program: clustertest.Build(t, "examples/parcelwise"), Data: t.TempDir(), Nodes: 7, Seed: 1}
			config := Config{Dir: t.TempDir(), Rate: 50, Crowd: 200, Timers: 500, Hold: hold}
			err := Local(t.Context(), site, config, []string{name}, func(o *Outcome) {
				for _, err := range []error{o.Err(Promise), o.Verdicts.Err(unchecked...)} {
					if err != nil {
						t.Error(err)
					}
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

// Hot shards are left out: they take minutes of real time, and package node has them in virtual time.
func TestSmallOperations(t *testing.T) {
	t.Parallel()
	site := Site{Program: clustertest.Build(t, "examples/parcelwise"), Data: t.TempDir(), Nodes: 5, Seed: 1}
	err := Local(t.Context(), site, Config{Dir: t.TempDir(), Rate: 50}, []string{"join", "drain", "rolling", "grow"}, func(o *Outcome) {
		if err := errors.Join(o.Err(Promise), o.Verdicts.Err(checker.Disks, checker.Minority, checker.Resumption)); err != nil {
			t.Error(err)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestSplitUnderLoad(t *testing.T) {
	t.Parallel()
	clustertest.NeedIsolation(t)
	site := Site{Program: clustertest.Build(t, "examples/parcelwise"), Data: t.TempDir(), Nodes: 7, Seed: 1}
	config := Config{Dir: t.TempDir(), Rate: 50, Load: 200, Hold: 10 * time.Second}
	err := Local(t.Context(), site, config, []string{"split"}, func(o *Outcome) {
		if err := errors.Join(o.Err(Promise), o.Verdicts.Err(checker.Disks)); err != nil {
			t.Error(err)
		}
		if !slices.ContainsFunc(o.Findings, func(f Finding) bool { return f.Name == "events of the load" && f.Value > 1000 }) {
			t.Errorf("there was no load: %v", o.Findings)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestSlowDisksAreSlow(t *testing.T) {
	t.Parallel()
	clustertest.Need(t, "to slow the disks", cluster.CanDelaySyncs())
	site := Site{Program: clustertest.Build(t, "examples/parcelwise"), Data: t.TempDir(), Nodes: 7, Seed: 1}
	config := Config{Dir: t.TempDir(), Rate: 50, Crowd: 200, Hold: 6 * time.Second}
	err := Local(t.Context(), site, config, []string{"storm-slow-disks"}, func(o *Outcome) {
		if err := errors.Join(o.Err(Promise), o.Verdicts.Err(checker.Disks, checker.Minority)); err != nil {
			t.Error(err)
		}
		if sync := o.Findings[len(o.Findings)-1]; sync.Value < float64(slowSync.Milliseconds()) {
			t.Errorf("%s: only %v%s", sync.Name, sync.Value, sync.Unit)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestFates(t *testing.T) {
	route := func(replicas ...string) api.Route {
		return api.Route{Placement: api.Placement{Host: replicas[0], Replicas: replicas}}
	}
	c := chart{shards: []api.Route{route("a", "x", "y"), route("x", "a", "y"), route("x", "a", "b"), route("x", "y", "z")}}
	if got, want := c.fates([]string{"a", "b"}), []fate{displaced, bystander, stranded, bystander}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestSidesKeepMachinesWholeAndPlaceTheDirectory(t *testing.T) {
	var c chart
	for i := range 300 {
		c.nodes = append(c.nodes, api.Node{Name: strconv.Itoa(i), Machine: strconv.Itoa(i / 2), Directory: i%60 == 0})
	}
	for _, withDirectory := range []bool{false, true} {
		side := randomSide(withDirectory)(&c, rand.New(rand.NewPCG(1, 0)))
		keepers := 0
		for _, name := range side {
			i, _ := strconv.Atoi(name)
			if !slices.Contains(side, strconv.Itoa(i^1)) {
				t.Fatalf("node %d is cut off from its own machine", i)
			}
			if c.nodes[i].Directory {
				keepers++
			}
		}
		if len(side) != 130 || keepers >= 3 != withDirectory {
			t.Errorf("a side of %d has %d of the directory's 5 replicas", len(side), keepers)
		}
	}
}

func TestAFailedReadingIsNotOneOfZero(t *testing.T) {
	var broken atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if broken.Load() {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintln(w, "keelhaul_host_turns_total 80000")
	}))
	defer node.Close()
	s := &stage{remote: newRemote(node.URL, nil, api.Credentials{}), ctx: t.Context()}

	broken.Store(true)
	before := s.read([]string{node.URL})
	broken.Store(false)
	if turns := s.read([]string{node.URL}).since(before).sum("host_turns_total"); turns != 0 || s.err == nil {
		t.Errorf("it counted %v turns, with the error %v", turns, s.err)
	}
}

// unhealing hands cannot end their fault.
type unhealing struct{ othersHands }

func (unhealing) heal() error { return syscall.EMFILE }

func TestAnInterruptedDrillSaysThatItsHealFailed(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	const url = "http://127.0.0.1:1" // nothing is sent
	s := &stage{
		Config: Config{Rate: 1}, remote: newRemote(url, nil, api.Credentials{}), hands: unhealing{},
		chart:    &chart{nodes: []api.Node{{Name: "n1", URL: url}}},
		scenario: scenario{play: func(s *stage) { s.heal(); interrupt() }},
	}
	if _, err := s.perform(ctx); !errors.Is(err, syscall.EMFILE) || !errors.Is(err, context.Canceled) {
		t.Errorf("it said only: %v", err)
	}
}

func TestAnInterruptedGrowthAddsNoNodes(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	s := &stage{ctx: ctx, size: 4, local: &cluster.Cluster{Nodes: []*cluster.Node{{Name: "n1"}}}}
	defer func() { // the cluster was never started, so it panics once it has listed a newcomer
		if failure := recover(); failure != nil || len(s.local.Nodes) != 1 {
			t.Errorf("it went on to %d nodes: %v", len(s.local.Nodes), failure)
		}
	}()
	s.addNodes()
}
