package host_test

import (
	"fmt"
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
