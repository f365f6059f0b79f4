package workers_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/worker"
	"github.com/keelhaul/keelhaul/test/inworker"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// The step ends its first worker, and is repeated once the spares have been replaced.
func TestAStepThatWaitsForAWorkerHasTheTimeOfItsStart(t *testing.T) {
	memcluster.Run(t, []actor.Definition{tallies}, func(t *testing.T, c *memcluster.Cluster) {
		var runs, enteredUs atomic.Int64
		program := inworker.Mirror(must.Get(actor.Registry(tallies))["tally"])
		sound := program.Step
		program.StartTime, program.Step = 3*time.Second, func(p *inworker.Process, line, before []byte) []byte {
			if line[0] == 't' && runs.Add(1) == 1 {
				p.Exit()
			}
			enteredUs.Store(time.Now().UnixMicro())
			return sound(p, line, before)
		}
		pool := must.Get(worker.Start(t.Context(), worker.Config{
			Launch: func(context.Context) (worker.Process, error) { return program.Start(), nil },
			Limit:  2 * time.Second, Log: slog.Default(),
		}))
		defer pool.Close()
		types, _, err := actor.OfWorker(pool.Hello().Manifest, pool)
		c.Must(err)
		c.Add().Config.Types = must.Get(actor.Registry(types))
		c.Found(1, `"shards": 1`)

		const key = actor.Key[tally]("a")
		reply := must.Get(client.Ask(t.Context(), c.Client, "1", key, add{N: 1}))
		if lag := time.Duration(enteredUs.Load()-reply.NowUs) * time.Microsecond; lag.Abs() > 50*time.Millisecond {
			t.Errorf("the turn's time was %v old", lag)
		}
		for turn, err := range client.History(t.Context(), c.Client, key, 1) {
			if c.Must(err); turn.TimeMs != reply.NowUs/1000 {
				t.Errorf("the history has %d ms, and the handler had %d µs", turn.TimeMs, reply.NowUs)
			}
		}
	})
}
