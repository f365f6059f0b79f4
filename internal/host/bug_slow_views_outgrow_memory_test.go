//go:build openbugs

package host_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/rig"
)

// swollen is stored in a byte. Its JSON is next to nothing at first, and later large and slow to make.
type swollen struct{}

const swollenJSON = 2 << 20

var (
	swelling      atomic.Bool
	swollenAtOnce atomic.Int64
	swollenText   = sync.OnceValue(func() []byte { return []byte(strconv.Quote(strings.Repeat("x", swollenJSON))) })
)

func init() { actor.ByMethods[swollen]("one byte") }

func (swollen) MarshalBinary() ([]byte, error) { return []byte{1}, nil }
func (*swollen) UnmarshalBinary([]byte) error  { return nil }
func (*swollen) UnmarshalJSON([]byte) error    { return nil }

func (swollen) MarshalJSON() ([]byte, error) {
	if !swelling.Load() {
		return []byte(`""`), nil
	}
	swollenAtOnce.Add(1)
	time.Sleep(time.Second)
	return swollenText(), nil
}

type leaveSwollen struct{}

func (leaveSwollen) Apply(*actor.Turn[swollen]) error { return nil }

// As in TestBugBinaryViewsOutgrowMemory, but the host has seen a small view first, and so waits only briefly for the first large ones.
func TestBugSlowViewsOutgrowMemory(t *testing.T) {
	const reads, workspace = 40, 64 << 20
	synctest.Test(t, func(t *testing.T) {
		w := &world{Rig: rig.New(t, rig.Config{Nodes: 1, Replicas: 1, Machine: journal.Machine{}}), t: t}
		w.moreTypes = []actor.Definition{actor.Define("swollen", actor.On[leaveSwollen]("leave"))}
		swelling.Store(false)
		swollenAtOnce.Store(0)
		w.moveTo(w.Nodes[0])
		var answered sync.WaitGroup
		read := func(key int) {
			answered.Add(1)
			w.host.Load().Read(ident.Actor{Type: "swollen", Key: fmt.Sprint(key)}, api.Caller{}, time.Now().Add(time.Minute), func(api.State, error) { answered.Done() })
		}
		read(reads)
		answered.Wait()
		swelling.Store(true)
		for key := range reads {
			read(key)
		}
		time.Sleep(900 * time.Millisecond) // none has ended yet
		if n := swollenAtOnce.Load(); 4*swollenJSON*n > workspace*3/2 {
			t.Errorf("%d views were made at once, which need %d MiB of a workspace of %d", n, 4*swollenJSON*n>>20, workspace>>20)
		}
		answered.Wait()
	})
}
