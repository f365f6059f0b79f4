package host_test

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/rig"
)

func liveHeap() int64 {
	synctest.Wait()
	runtime.GC()
	runtime.GC() // the first only moves what sync.Pools hold
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// The heap is measured with the host and without it, so this test runs alone.
func TestIdleActorsTakeWhatTheBudgetSays(t *testing.T) {
	const budget = 1 << 20
	for _, c := range []struct{ actors, keyBytes, turns int }{{3000, 16, 1}, {3000, 150, 1}, {1500, 16, 100}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t, budget: budget}
				w.moveTo(w.Nodes[0])
				for i := range c.actors {
					key := fmt.Sprintf("%0*d", c.keyBytes, i)
					var last <-chan answer
					for turn := range c.turns { // refused, so that there are ids and no state
						last = w.begin(key, fmt.Sprint(turn), "", note{Refuse: true})
					}
					<-last
				}
				actors, with := int64(w.node.Metric("keelhaul_host_actors")), liveHeap()
				w.closeHost()
				used := with - liveHeap()
				t.Logf("%d actors in %d bytes: %d each", actors, used, used/actors)
				if used > budget*115/100 || used < budget*85/100 {
					t.Errorf("they take %d%% of their budget", 100*used/budget)
				}
				if used/actors > 1<<10 {
					t.Errorf("each takes %d bytes", used/actors)
				}
			})
		})
	}
}

// packed takes no room as it is stored, and much as JSON.
type packed struct{}

const packedJSON = 2 << 20

// showing is how many are being made into JSON.
var showing struct {
	sync.Mutex
	takes     time.Duration
	now, most int
}

func init() { actor.ByMethods[packed]("one byte") }

func (packed) MarshalBinary() ([]byte, error) { return []byte{1}, nil }
func (*packed) UnmarshalBinary([]byte) error  { return nil }
func (*packed) UnmarshalJSON([]byte) error    { return nil }

func (packed) MarshalJSON() ([]byte, error) {
	showing.Lock()
	defer showing.Unlock()
	showing.now++
	showing.most = max(showing.most, showing.now)
	takes := showing.takes
	showing.Unlock()
	time.Sleep(takes)
	showing.Lock()
	showing.now--
	return []byte(strconv.Quote(strings.Repeat("x", packedJSON))), nil
}

type unpack struct{}

func (unpack) Apply(*actor.Turn[packed]) error { return nil }

func TestBugBinaryViewsOutgrowMemory(t *testing.T) {
	const reads, workspace = 40, 64 << 20
	for _, takes := range []time.Duration{10 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t}
			w.moreTypes = []actor.Definition{actor.Define("packed", actor.On[unpack]("unpack"))}
			showing.takes = 0
			w.moveTo(w.Nodes[0])
			showing.takes, showing.most = takes, 0
			var answered sync.WaitGroup
			answered.Add(reads)
			for i := range reads {
				w.host.Load().Read(ident.Actor{Type: "packed", Key: fmt.Sprint(i)}, api.Caller{}, time.Now().Add(time.Minute), func(s api.State, err error) {
					defer answered.Done()
					if err != nil || len(s.State) < packedJSON {
						t.Errorf("a read got %d bytes: %v", len(s.State), err)
					}
				})
			}
			answered.Wait()
			if held := 4 * packedJSON * showing.most; held > workspace*3/2 { // the first few could not know
				t.Errorf("with views that take %v, %d were made at once", takes, showing.most)
			}
			synctest.Wait()
			if left := w.node.Metric("keelhaul_host_working_bytes"); left != 0 {
				t.Errorf("%v bytes were not given back", left)
			}
		})
	}
}

// Timers come due together, and most must wait for their handler's first runs to end. Whatever
// they hold meanwhile must fit the workspace. The heap is measured, so this test runs alone.
func TestBugLargeTimersOutgrowMemory(t *testing.T) {
	const timers, size, workspace = 120, 900 << 10, 64 << 20
	synctest.Test(t, func(t *testing.T) {
		w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t}
		w.moveTo(w.Nodes[0])
		due := time.Now().Add(time.Minute)
		report := note{Line: "filed", Hang: time.Second, Padding: strings.Repeat("x", size)}
		for i := range timers {
			w.Must(w.send(fmt.Sprint(i), note{Line: "armed", In: time.Until(due), Then: &report}).err)
		}
		time.Sleep(time.Until(due) - time.Second)
		before := liveHeap()
		time.Sleep(1200 * time.Millisecond)
		if held := liveHeap() - before; held > workspace {
			t.Errorf("the timers hold %d MiB, and the workspace has %d", held>>20, workspace>>20)
		}
		time.Sleep(30 * time.Second)
		for i := range timers {
			w.wantLines(fmt.Sprint(i), "armed", "filed")
		}
		if left := w.node.Metric("keelhaul_host_working_bytes"); left != 0 {
			t.Errorf("%v bytes were not given back", left)
		}
	})
}
