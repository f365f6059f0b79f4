package misuse_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type metronome struct{ Beats int }

type wind struct{}

func (wind) Apply(t *actor.Turn[metronome]) error {
	t.RepeatTimer("beat", t.Now().Add(10*time.Second), 10*time.Second, tock{})
	return nil
}

type tock struct{}

func (tock) Apply(t *actor.Turn[metronome]) error {
	t.State.Beats++
	return nil
}

// One node's clock is a day ahead for three seconds. A repeating timer that it hosts must not take
// that day's beats for missed, and so be saved as due tomorrow.
func TestBugClockStepSilencesBeat(t *testing.T) {
	types := []actor.Definition{actor.Define("metronome", actor.On[wind]("wind"), actor.On[tock]("tock", actor.Internal))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		ahead := map[string]*atomic.Int64{}
		for range 3 {
			n, by := c.Add(), new(atomic.Int64)
			ahead[n.Config.Name] = by
			n.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(time.Duration(by.Load())) } }
		}
		c.Found(3, `"shards": 1`)
		c.Must(client.Send(t.Context(), c.Client, "wind", "m", wind{}))
		time.Sleep(25 * time.Second)

		var placement api.Placement
		getJSON(t, c, "/v1/actors/metronome/m/placement", &placement)
		ahead[placement.Host].Store(int64(24 * time.Hour))
		time.Sleep(3 * time.Second)
		ahead[placement.Host].Store(0)

		var before, after struct{ State metronome }
		getJSON(t, c, "/v1/actors/metronome/m", &before)
		time.Sleep(2 * time.Minute)
		getJSON(t, c, "/v1/actors/metronome/m", &after)
		if beats := after.State.Beats - before.State.Beats; beats < 10 {
			t.Errorf("a timer that repeats every 10 s fired %d times in the 2 minutes after all clocks were right again", beats)
		}
	})
}
