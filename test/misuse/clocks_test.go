package misuse_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A node comes back from a restart with its clock a day ahead, while the other two are right. It is
// given its shards again, and must not fire the next day's timers.
func TestBugClockAheadFiresEarly(t *testing.T) {
	memcluster.Run(t, alarms, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		due := time.Now().Add(12 * time.Hour)
		setAlarm(t, c, "a", set{Names: []string{"deadline"}, DueUnix: due.Unix()})

		var placement api.Placement
		getJSON(t, c, "/v1/actors/alarm/a/placement", &placement)
		for _, n := range c.Nodes {
			if n.Config.Name == placement.Host {
				n.Kill()
				n.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(24 * time.Hour) } }
				n.Start()
			}
		}
		time.Sleep(2 * time.Minute)
		if rung(t, c, "a") != 0 {
			t.Errorf("a timer has fired at least %v before it is due, by two clocks of three", time.Until(due).Round(time.Minute))
		}
	})
}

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

// One node of three is down, and the other two restart, one with its clock a day behind. Timers must keep their beat.
func TestBugTwoClocksDelayTimers(t *testing.T) {
	types := []actor.Definition{actor.Define("metronome", actor.On[wind]("wind"), actor.On[tock]("tock", actor.Internal))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		c.Must(client.Send(t.Context(), c.Client, "wind", "old", wind{}))
		c.Nodes[2].PowerOff()
		time.Sleep(20 * time.Second)
		c.Nodes[0].Kill()
		c.Nodes[1].Kill()
		c.Nodes[1].Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(-24 * time.Hour) } }
		c.Nodes[0].Start()
		c.Nodes[1].Start()
		time.Sleep(time.Minute)

		var before, after struct{ State metronome }
		getJSON(t, c, "/v1/actors/metronome/old", &before)
		time.Sleep(65 * time.Second)
		getJSON(t, c, "/v1/actors/metronome/old", &after)
		if n := after.State.Beats - before.State.Beats; n < 6 {
			t.Errorf("in 65 s, a timer that repeats every 10 s fired %d times", n)
		}
	})
}

// One node of three is down, and another restarts with its clock a day off. It hears only one other clock,
// but that node remembers the third. So timers must keep their beat, both old ones and those that it sets.
func TestBugWrongClockBesideDeadNode(t *testing.T) {
	types := []actor.Definition{actor.Define("metronome", actor.On[wind]("wind"), actor.On[tock]("tock", actor.Internal))}
	for _, off := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		t.Run(fmt.Sprint(off), func(t *testing.T) {
			memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
				c.Found(3, `"shards": 1`)
				c.Must(client.Send(t.Context(), c.Client, "wind", "old", wind{}))
				time.Sleep(5 * time.Second)
				var placement api.Placement
				getJSON(t, c, "/v1/actors/metronome/old/placement", &placement)
				host := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == placement.Host })]
				if host == c.Nodes[2] {
					c.Nodes[1].PowerOff()
				} else {
					c.Nodes[2].PowerOff()
				}
				time.Sleep(20 * time.Second)
				host.Kill()
				host.Tune = func(e *env.Env) { e.Now = func() time.Time { return time.Now().Add(off) } }
				host.Start()
				time.Sleep(time.Minute)

				beats := func(key string) int {
					var read struct{ State metronome }
					getJSON(t, c, "/v1/actors/metronome/"+key, &read)
					return read.State.Beats
				}
				c.Must(client.Send(t.Context(), c.Client, "wind", "new", wind{}))
				before := beats("old")
				time.Sleep(65 * time.Second)
				if old, set := beats("old")-before, beats("new"); old < 6 || old > 7 || set != 6 {
					t.Errorf("in 65 s, timers that repeat every 10 s fired %d and %d times", old, set)
				}
			})
		})
	}
}
