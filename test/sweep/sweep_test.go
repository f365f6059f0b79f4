package sweep_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/test/fatal"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var seeds = flag.Int("seeds", 2, "how many stories of faults to play")

func TestSweepRewritesEveryKindOfValueAndChangesNothingElse(t *testing.T) {
	for name, begin := range map[string]func(*world){"folders": (*world).upgrade, "backup": (*world).restore} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, relicType, func(w *world) {
				begin(w)
				w.awaitAllButTheAnswer(0)
				time.Sleep(20 * time.Second)
				if left := w.leftovers(); w.swept() || len(left) != 1 || left[0].Actor != "ledger/6" || left[0].What != "an answer to crate/6" || !left[0].Waits {
					w.t.Errorf("swept is %v, with %+v left", w.swept(), left)
				}
				w.freeTheAnswer()
				w.await("the sweep's end", w.swept)
				w.finish(nil)
			})
		})
	}
}

func TestNewClusterHasNothingToSweep(t *testing.T) {
	inWorld(t, relicType, func(w *world) {
		w.Found(3)
		for i := range 10 {
			w.send(fmt.Sprint("crate/", i, "/stock"), "stock", fmt.Sprintf(`{"N": %d}`, i))
		}
		for range 30 { // meanwhile mail and timers are parked
			if time.Sleep(time.Second); !w.swept() || w.report() != (api.SweepReport{}) {
				w.t.Fatalf("it has %+v to sweep", w.report())
			}
		}
		w.stopAndCheckRows(true)
	})
}

// send returns once the message is acknowledged.
func (w *world) send(path, id, body string) {
	for try := range 1000 {
		if status, _ := w.ask(w.Nodes[try%3], http.MethodPost, "/v1/actors/"+path, id, body); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	w.t.Errorf("%s never acknowledged %s", path, id)
}

// chargeFees sends fees, until stop is called, to the very states and items that the sweep rewrites.
func (w *world) chargeFees(seed uint64, fees map[int]int) (stop func()) {
	var (
		mu      sync.Mutex
		stopped atomic.Bool
		senders sync.WaitGroup
	)
	for sender := range uint64(3) {
		senders.Go(func() {
			for random := rand.New(rand.NewPCG(seed, sender)); !stopped.Load(); time.Sleep(200 * time.Millisecond) {
				i := random.IntN(crates/2) * 2 * random.IntN(2) // half go to the largest, and the odd ones sleep
				w.send(fmt.Sprint("crate/", i, "/fee"), fmt.Sprint(random.Uint64()), `{"Line": "000"}`)
				mu.Lock()
				fees[i]++
				mu.Unlock()
			}
		})
	}
	return func() {
		stopped.Store(true)
		senders.Wait()
	}
}

// disturb makes one fault, and mends it.
func (w *world) disturb(random *rand.Rand) {
	n := w.Nodes[random.IntN(len(w.Nodes))]
	away := time.Duration(random.IntN(4000)) * time.Millisecond
	switch random.IntN(4) {
	case 0:
		n.Kill()
		time.Sleep(away)
		n.Start()
	case 1:
		n.PowerOff()
		time.Sleep(away)
		n.Start()
	case 2:
		w.Net.Freeze(n.IP)
		time.Sleep(away)
		w.Net.Thaw(n.IP)
	case 3:
		var others []string
		for _, other := range w.Nodes {
			if other != n {
				others = append(others, other.IP)
			}
		}
		w.Net.Cut([]string{n.IP}, others)
		time.Sleep(away)
		w.Net.Heal()
	}
	time.Sleep(time.Duration(500+random.IntN(2500)) * time.Millisecond)
}

func TestSweepUnderFaultsUndoesNoTurn(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, relicType, func(w *world) {
				random, fees := rand.New(rand.NewPCG(seed, 0)), map[int]int{}
				w.Net.SetConditions(memnet.Conditions{Delay: 2 * time.Millisecond, Jitter: 2 * time.Millisecond})
				w.upgrade()
				stop := w.chargeFees(seed, fees)
				w.disturb(random)
				if seed%2 == 0 { // which moves shards, and splits them
					w.add().Start()
					w.add().Start()
				}
				w.disturb(random)
				if left := w.oldValues(); left <= 1 {
					w.t.Error("the story failed: the faults came after the sweep")
				}
				if seed%2 == 1 {
					stop()
					store, _ := w.newStore()
					w.ReplaceByBackup(store)
					stop = w.chargeFees(seed+100, fees)
				}
				for range 4 {
					w.disturb(random)
				}
				w.awaitAllButTheAnswer(0)
				stop()
				w.freeTheAnswer()
				w.await("the sweep's end", w.swept)
				for name, r := range get[api.Vitals](w, "/v1/cluster/vitals").Reports {
					if r.Divergences > 0 {
						w.t.Errorf("%s has diverged", name)
					}
				}
				w.finish(fees)
			})
		})
	}
}

func TestSweepHasNotEndedOnceARecoveryBringsOldRowsBack(t *testing.T) {
	inWorld(t, relicType, func(w *world) {
		for range 4 {
			w.add()
		}
		behind := make(chan struct{}) // no state is rewritten until one replica has stayed behind
		for _, n := range w.Nodes {
			n.Config.RepairAfter = time.Hour // or that replica would be replaced
			typ := n.Config.Types["crate"]
			rewrite := typ.RewriteState
			typ.RewriteState = func(old app.State) (app.State, error) {
				<-behind
				return rewrite(old)
			}
		}
		w.restore()
		replicas := get[api.Placement](w, "/v1/actors/crate/1/placement").Replicas
		var laggard *memcluster.Node
		var lost []*memcluster.Node
		for _, n := range w.Nodes {
			switch slices.Index(replicas, n.Config.Name) {
			case -1:
				w.through = n
			case 2:
				laggard = n
			default:
				lost = append(lost, n)
			}
		}
		laggard.Kill()
		close(behind)
		w.awaitAllButTheAnswer(0)
		w.freeTheAnswer()
		w.await("the sweep's end", w.swept)

		for _, n := range lost {
			n.PowerOff()
		}
		laggard.Config.Join = []string{w.through.Config.Listen}
		laggard.Start()
		time.Sleep(20 * time.Second)
		var plan api.Recovery
		_, body := w.ask(w.through, http.MethodPost, "/v1/cluster/recover", "", "{}")
		w.Must(json.Unmarshal(body, &plan))
		if status, body := w.ask(w.through, http.MethodPost, "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm)); status != http.StatusOK {
			w.t.Fatalf("the story failed: %s", body)
		}
		if w.swept() {
			w.t.Error("the sweep has still ended")
		}
		if w.oldValues() == 0 {
			w.t.Error("the story failed: no old value has come back")
		}
		w.await("all that needs no operator", func() bool { return w.swept() || w.report() == api.SweepReport{SlicesLeft: 1, Waiting: 1} })
		if !w.swept() {
			w.freeTheAnswer()
			w.await("the sweep's second end", w.swept)
		}
		if left := w.oldValues(); left > 0 {
			w.t.Errorf("the sweep has ended with %d old values", left)
		}
		w.Nodes = slices.DeleteFunc(w.Nodes, func(n *memcluster.Node) bool { return slices.Contains(lost, n) })
		w.stopAndCheckRows(false)
	})
}

// A release has forgotten where relics come from. Another ends its process when it reads one, and a third takes too long.
type (
	namedRelic  struct{ Name string }
	cursedRelic struct {
		Name   string
		Origin curse
	}
	curse      string
	heavyRelic struct {
		Name   string
		Origin burden
	}
	burden string
)

func (c curse) MarshalText() ([]byte, error) { return []byte(c), nil }

func (c *curse) UnmarshalText(text []byte) error {
	if *c = curse(text); *c == "Delft" {
		fatal.Die()
	}
	return nil
}

func (b burden) MarshalText() ([]byte, error) { return []byte(b), nil }

func (b *burden) UnmarshalText(text []byte) error {
	if *b = burden(text); *b == "Delft" {
		time.Sleep(35 * time.Second)
	}
	return nil
}

func TestWhatCannotBeReadIsListedAndKeptForALaterBuild(t *testing.T) {
	for cause, bad := range map[string]actor.Definition{
		"Origin": actor.Define[namedRelic]("relic"), "crash": actor.Define[cursedRelic]("relic"),
		"ran for more": actor.Define[heavyRelic]("relic"), "has no state/1": actor.Define[relic]("antique"),
	} {
		t.Run(cause, func(t *testing.T) {
			inWorld(t, bad, func(w *world) {
				w.Mortal = true
				w.upgrade()
				if w.deaths += w.Supervise(2 * time.Minute); w.deaths > 3 {
					w.t.Errorf("nodes have died %d times", w.deaths)
				}
				w.awaitAllButTheAnswer(relics)
				w.freeTheAnswer()
				w.await("the sweep's end", w.swept) // or no mended build could be deployed
				left := w.leftovers()
				for i := range relics {
					if !slices.ContainsFunc(left, func(l api.Leftover) bool {
						return l.Actor == fmt.Sprint("relic/", i) && l.What == "the state" && strings.Contains(l.Cause, cause) && !l.Waits
					}) {
						w.t.Errorf("relic %d is not in %+v", i, left)
					}
				}
				if !slices.ContainsFunc(get[api.Vitals](w, "/v1/cluster/vitals").Findings, func(f api.Finding) bool { return f.Check == "unreadable_values" }) {
					w.t.Error("doctor does not tell")
				}

				types, err := actor.Registry(w.program(relicType)...)
				w.Must(err)
				for _, n := range w.Nodes {
					w.Must(n.Stop())
					n.Config.Types = types
					n.Start()
					time.Sleep(10 * time.Second)
				}
				w.await("the later build", func() bool { return w.report() == api.SweepReport{} && w.oldValues() == 0 && len(w.leftovers()) == 0 })
				if got := get[stateOf[relic]](w, "/v1/actors/relic/0"); got != (stateOf[relic]{1, relic{"vase", "Delft"}}) {
					w.t.Errorf("the relic is %+v", got)
				}
			})
		})
	}
}

// Commits are slow, so that some of the sweep's visits come between a turn and its commit.
func TestSweepDoesNotUndoATurnThatIsNotYetSaved(t *testing.T) {
	inWorld(t, relicType, func(w *world) {
		w.Net.SetConditions(memnet.Conditions{Delay: 40 * time.Millisecond})
		fees := map[int]int{}
		var senders sync.WaitGroup
		for i := range crates {
			fees[i] = 1
			senders.Go(func() {
				time.Sleep(time.Duration(i) * 20 * time.Millisecond)
				w.send(fmt.Sprint("crate/", i, "/fee"), "fee", `{"Line": "000"}`)
			})
		}
		w.upgrade()
		senders.Wait()
		w.awaitAllButTheAnswer(0)
		w.Net.SetConditions(memnet.Conditions{})
		w.freeTheAnswer()
		w.await("the sweep's end", w.swept)
		w.finish(fees)
	})
}

// The program has lost the type of the crates, one of which has 600 items.
func TestEveryOldValueIsListed(t *testing.T) {
	inWorld(t, relicType, func(w *world) {
		types, err := actor.Registry(relicType)
		w.Must(err)
		for _, n := range w.Nodes {
			n.Config.Types = types
		}
		w.upgrade()
		w.await("the first pass", func() bool { r := w.report(); return r.SlicesLeft == 1 && int(r.Unreadable+r.Waiting) == w.oldValues() })
		left, items, waiting := w.leftovers(), map[string]bool{}, 0
		for _, l := range left {
			if l.Actor == "crate/0" && strings.HasPrefix(l.What, "the item") {
				items[l.What] = true
			}
			if l.Waits {
				waiting++
			}
		}
		if len(left) != w.oldValues() || len(items) != linesOf(0) || waiting != 1 {
			w.t.Errorf("it lists %d of %d old values, and %d of the crate's %d items; %d wait", len(left), w.oldValues(), len(items), linesOf(0), waiting)
		}
	})
}
