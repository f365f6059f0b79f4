package sim

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var (
	seedFlag = flag.Uint64("seed", 0, "the seed for TestOne")
	outFlag  = flag.String("out", "", "the folder for TestOne's trace, history and verdicts")
	rareFlag = flag.Bool("rare", false, "end TestOne with the round of rare callers")
)

// play prints the trace of a run that fails, since on Go's own runtime it will not come again.
func play(t *testing.T, scenario Scenario) {
	var trace bytes.Buffer
	Run(t, scenario, &trace, func(t *testing.T, o Outcome) {
		if o.Err != nil {
			t.Errorf("%s\n%v\n%v", &trace, scenario, o.Err)
		}
	})
}

func TestFixedSeeds(t *testing.T) {
	for seed := uint64(1); seed <= 12; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, Draw(seed)) })
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	list, err := os.ReadFile("testdata/failed.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(list)) {
		name, _, _ := strings.Cut(line, " ")
		if seed, err := strconv.ParseUint(name, 10, 64); err == nil {
			t.Run(name, func(t *testing.T) { play(t, Draw(seed)) })
		}
	}
}

// A node that is neither dead nor well is the hardest to get round. Each of these
// once held actors up for as long as it lasted.
func TestWorkGoesRoundABadLink(t *testing.T) {
	for _, name := range []string{"partial cut", "loss", "delay"} {
		t.Run(name, func(t *testing.T) {
			kind := kindNamed(name)
			play(t, Scenario{
				Seed: 1, Nodes: 3, Founders: 3, Replicas: 3, Shards: 6, Rate: 40,
				Network: memnet.LAN, SyncTime: time.Millisecond,
				Rounds: []Round{{Faults: []Fault{{Kind: kind, Victims: []int{0}, At: time.Second, For: 30 * time.Second}}}},
			})
		})
	}
}

func TestRestartsOnThreeNodes(t *testing.T) {
	for _, plot := range restarts {
		t.Run(plot.name, func(t *testing.T) {
			s := Scenario{Seed: 1, Nodes: 3, Founders: 3, Replicas: 3, Shards: 6, Rate: 40, Network: memnet.LAN, SyncTime: time.Millisecond}
			s.Rounds = []Round{plot.draw(&s, env.Seeded(s.Seed, restartStream), 0, 1, 2)}
			play(t, s)
		})
	}
}

// No seed draws so many of these: see drawHostility.
func TestHugeTurnsUnderFaults(t *testing.T) {
	scenario := Draw(3)
	scenario.Hostility = Hostility{Every: time.Second, LargeOneIn: 2, Huge: true, UpgradeIn: 1}
	play(t, scenario)
}

// Ids and history are partitioned by era, and the partitions are used in turn. Here they come
// round to the first again during the faults, while old ones are being deleted in every era.
func TestErasPassUnderFaults(t *testing.T) {
	const era = 40 * time.Second
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenario := Draw(seed)
			scenario.Retention, scenario.Idle = 7*era, 11*era-10*time.Second
			play(t, scenario)
		})
	}
}

// TestOne is how command sweep runs a seed.
func TestOne(t *testing.T) {
	if *outFlag == "" {
		return
	}
	check := func(err error) {
		if err != nil {
			t.Error(err)
		}
	}
	create := func(name string) *os.File {
		f, err := os.Create(filepath.Join(*outFlag, name))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { check(f.Close()) })
		return f
	}
	trace, history, verdicts := create("trace.log"), create("history.jsonl"), create("verdicts.json")
	scenario := Draw(*seedFlag)
	scenario.RareCallers = *rareFlag
	fmt.Println(scenario)
	Run(t, scenario, trace, func(_ *testing.T, o Outcome) {
		check(o.History.Save(history))
		check(json.NewEncoder(verdicts).Encode(o.Verdicts))
		if o.Err != nil {
			fmt.Println("FAILED:", o.Err)
			t.Fail()
		}
	})
}

func TestScenariosCoverTheCatalogue(t *testing.T) {
	lone, inStorm := map[*Kind]int{}, map[*Kind]int{}
	for seed := range uint64(300) {
		s := Draw(seed)
		if s.String() != Draw(seed).String() {
			t.Fatalf("seed %d draws two different scenarios", seed)
		}
		for _, round := range s.Rounds {
			for _, f := range round.Faults {
				if round.Storm {
					inStorm[f.Kind]++
				} else {
					lone[f.Kind]++
				}
			}
		}
	}
	for _, k := range catalogue {
		if lone[k] == 0 || inStorm[k] == 0 {
			t.Errorf("%s is drawn %d times alone and %d times in a storm", k.name, lone[k], inStorm[k])
		}
	}
}
