package chaos

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/chaos/checker"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/cluster"
	"github.com/keelhaul/keelhaul/test/cluster/clustertest"
)

// testRate is light enough for a machine with two cores.
const testRate = 100

// playDeck plays each scenario once on a fresh cluster. Every check must hold,
// and must have had something to check unless it is named.
func playDeck(t *testing.T, shape Shape, deck []scenario, unexercised ...checker.Name) {
	playDeckOn(t, "examples/parcelwise", shape, deck, unexercised...)
}

func playDeckOn(t *testing.T, program string, shape Shape, deck []scenario, unexercised ...checker.Name) *Run {
	t.Parallel()
	setup := cluster.Config{Program: clustertest.Build(t, program)}
	for _, sc := range deck {
		setup.Isolate = setup.Isolate || sc.isolated
	}
	if setup.Isolate {
		clustertest.NeedIsolation(t)
	}
	run := &Run{Seed: 1, Shape: shape, Dir: t.TempDir()}
	run.perform(t.Context(), setup, testRate, deck, func(string, int) bool { return true })
	for _, problem := range run.Problems {
		t.Error(problem)
	}
	if err := run.Verdicts.Err(unexercised...); err != nil {
		t.Error(err)
	}
	t.Logf("after %d faults:\n%v", len(run.Faults), run.Verdicts)
	clustertest.ShowLogs(t, run.Dir)
	return run
}

func named(t *testing.T, names ...string) []scenario {
	deck, err := selectScenarios(names)
	if err != nil {
		t.Fatal(err)
	}
	return deck
}

func pauseFor(d time.Duration) func(*stage) {
	return func(s *stage) {
		f := s.pause(s.host())
		time.Sleep(d)
		f.end()
	}
}

func TestTheHostFails(t *testing.T) {
	for _, sc := range []scenario{
		{name: "SIGKILL", play: func(s *stage) {
			f := s.kill(s.host())
			s.outlast() // the actors must resume without it
			f.end()
		}},
		{name: "SIGSTOP for 3s", play: pauseFor(3 * time.Second)},
		{name: "SIGSTOP for 20s", play: pauseFor(20 * time.Second)},
		{name: "SIGKILL of all nodes", play: killAll},
	} {
		t.Run(sc.name, func(t *testing.T) {
			playDeck(t, Shape{3, 3}, []scenario{sc}, checker.Minority, checker.Disks)
		})
	}
}

func TestProcessFaults(t *testing.T) {
	playDeck(t, Shape{3, 3}, named(t, "restart", "stutter", "terminate", "chase", "pause-all"), checker.Minority, checker.Disks)
}

func TestCollectionsAndParking(t *testing.T) {
	// The long pause leaves the other hosts the time that parking takes.
	deck := append(named(t, "restart", "chase"), scenario{name: "SIGSTOP for 20s", play: pauseFor(20 * time.Second)})
	if run := playDeckOn(t, "test/testbed", Shape{3, 3}, deck, checker.Minority, checker.Disks, checker.Deaths); !run.Testbed {
		t.Error("the testbed's actors were not found")
	}
}

func TestHostileWorkThroughAnUpgrade(t *testing.T) {
	playDeckOn(t, "test/testbed", Shape{3, 3}, named(t, "upgrade", "kill-all"), checker.Minority, checker.Disks, checker.Deaths)
}

func TestFatalMessages(t *testing.T) {
	playDeckOn(t, "test/testbed", Shape{3, 3}, named(t, "poison", "poison-and-kill", "kill-all"), checker.Minority, checker.Disks)
}

func TestHostileScenariosLeaveTheOthersAsTheyWere(t *testing.T) {
	describe := func(hand []card) (polite []string) {
		for _, c := range hand {
			if !c.hostile() {
				polite = append(polite, fmt.Sprint(c.name, c.stream))
			}
		}
		return polite
	}
	with, without := deal(7, named(t), true), deal(7, named(t), false)
	if len(with) != len(scenarios)+len(hostileScenarios) || len(without) != len(scenarios) || !slices.Equal(describe(with), describe(without)) {
		t.Errorf("seed 7 deals %v with the testbed, and %v without", describe(with), describe(without))
	}
}

func TestLostDisks(t *testing.T) {
	playDeck(t, Shape{3, 3}, named(t, "empty-disk", "old-disk", "old-disk-cold", "amnesia", "vouch", "corrupt-file"), checker.Minority)
}

func TestRestartsOnThreeNodes(t *testing.T) {
	playDeck(t, Shape{3, 3}, named(t, "one-down", "kill-all-empty", "old-disk-alone"), checker.Minority)
}

func TestFullDisk(t *testing.T) {
	playDeck(t, Shape{3, 3}, named(t, "full-disk"), checker.Minority, checker.Disks)
}

func TestDroppedPackets(t *testing.T) {
	playDeck(t, Shape{5, 3}, named(t, "cut", "one-way-cut", "replica-cut", "link-cut", "flapping", "loss"), checker.Disks)
}

func TestCampaignLeavesAReportAndHistories(t *testing.T) {
	t.Parallel()
	summary, err := Campaign(t.Context(), Config{
		Program: clustertest.Build(t, "examples/parcelwise"), Dir: t.TempDir(), Seed: 1, Faults: 1, Clusters: 1,
		Rate: testRate, Only: []string{"restart"}, Progress: func(uint64, string, int) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := summary.Err(); err != nil {
		t.Fatal(err)
	}
	page, err := os.ReadFile(summary.Report)
	if err != nil {
		t.Fatal(err)
	}
	// No cut was made, and the report must not claim more than was tested.
	for _, want := range []string{"not every promise was put to the test", "<svg", "restart of n"} {
		if !strings.Contains(string(page), want) {
			t.Errorf("the report lacks %q", want)
		}
	}
	again, err := Recheck(summary.Runs[0].Dir+"/history.jsonl.gz", "")
	if err != nil || again.String() != summary.Verdicts.String() {
		t.Errorf("the saved history gives %v\n%v\nand the run gave\n%v", err, again, summary.Verdicts)
	}
}
