package host_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/smalldisk"
)

type (
	// haul makes a call whose parts have so many bytes.
	haul     struct{ Request, Sequel, Reply int }
	haulLoad struct {
		Junk  []byte
		Reply int
	}
	hauled struct{ Junk []byte }
)

const haulier = actor.Service[haulLoad, []byte]("haulier")

func (m haul) Apply(t *actor.Turn[attic]) error {
	actor.Call(t, haulier, haulLoad{junk(m.Request), m.Reply}, hauled{junk(m.Sequel)}, actor.Retry{LongestWait: time.Second})
	return nil
}

func (hauled) Resume(*actor.Turn[attic], []byte, error) error { return nil }

func TestFailingCallsLeaveTheDisksAllowanceToOthers(t *testing.T) {
	const large = 64 << 10
	types := []actor.Definition{actor.Define("attic", actor.OnQuestion[hoardIn]("hoard"), actor.On[haul]("haul"), actor.OnAnswer[hauled]("hauled"))}
	for name, call := range map[string]haul{"large requests": {Request: large}, "large sequels": {Sequel: large}, "after large replies": {Reply: large}} {
		t.Run(name, func(t *testing.T) {
			memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
				var down atomic.Bool
				var failed atomic.Int64
				services, err := actor.Services(haulier.Provide(func(_ context.Context, _ string, load haulLoad) ([]byte, error) {
					if down.Load() {
						failed.Add(1)
						return nil, errors.New("closed")
					}
					return junk(load.Reply), nil
				}, actor.Limits{Concurrency: 64}))
				c.Must(err)
				c.Add().Tune = func(e *env.Env) { e.FS = smalldisk.New(memcluster.Data, atticDisk).Wrap(e.FS) }
				c.Nodes[0].Config.Services = services
				c.Found(1, `"shards": 1`)
				a := &attics{Cluster: c, t: t}
				for ; a.count < 125; a.count += atticsInBatch {
					if !a.insist(time.Minute, a.count, "haul", func() any { return call }) {
						t.Fatalf("only %d calls were made", a.count)
					}
					time.Sleep(5 * time.Second)
					down.Store(true)
				}
				time.Sleep(10 * time.Second)
				failed.Store(0)
				for range 100 {
					if taken := a.send(a.batch(a.count, "hoard", func() any { return hoardIn{} })); taken < atticsInBatch {
						t.Fatalf("%d of %d small sends were taken", taken, atticsInBatch)
					}
					a.count += atticsInBatch
				}
				if failed.Load() < 300 {
					t.Errorf("only %d attempts failed meanwhile", failed.Load())
				}
			})
		})
	}
}
