// Package roundtrip_test checks, on whole clusters, that what a turn saves comes
// back as it was, or else is not acknowledged.
package roundtrip_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// third is no whole number of milliseconds.
const third = time.Second / 3

type (
	metronome struct {
		First            time.Time
		Beats            int
		Earliest, Latest time.Duration // of the beats, against their exact times
	}
	start struct{}
	beat  struct{}
)

func (start) Apply(t *actor.Turn[metronome]) error {
	t.State.First = t.Now().Add(third)
	t.RepeatTimer("beat", t.State.First, third, beat{})
	return nil
}

func (beat) Apply(t *actor.Turn[metronome]) error {
	s := &t.State
	late := t.Now().Sub(s.First) - time.Duration(s.Beats)*third
	s.Beats, s.Earliest, s.Latest = s.Beats+1, min(s.Earliest, late), max(s.Latest, late)
	return nil
}

func TestRepeatingTimerIsNeverEarlyAndDoesNotDrift(t *testing.T) {
	types := []actor.Definition{actor.Define("metronome", actor.On[start]("start"), actor.On[beat]("beat"))}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		c.Must(client.Send(t.Context(), c.Client, "1", "m", start{}))
		time.Sleep(2 * time.Minute) // of virtual time, in which nothing else delays a timer
		got, err := client.Read(t.Context(), c.Client, actor.Key[metronome]("m"))
		if err != nil || got.Beats < 359 || got.Earliest < 0 || got.Latest > 5*time.Millisecond {
			t.Errorf("%d beats, from %v to %v late: %v", got.Beats, got.Earliest, got.Latest, err)
		}
	})
}
