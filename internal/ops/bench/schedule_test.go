package bench

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/test/standin"
)

func TestRateRisesEvenlyToItsPeak(t *testing.T) {
	onStandin(t, func(t *testing.T, _ *standin.Cluster, config Config) {
		config.RiseFrom, config.Rate, config.Rise = 100, 400, 3*time.Second
		r := mustRun(t, config)
		wantRight(t, r)
		for second, want := range []int64{150, 250, 350, 400} {
			if got := r.Timeline[second].Latency.Count(); got < want-5 || got > want+5 {
				t.Errorf("second %d had %d events, and should have %d", second, got, want)
			}
		}
		if r.Counts.AllEvents != 1250 {
			t.Errorf("there were %d events with the warm-up", r.Counts.AllEvents)
		}
	})
}

type slowWriter struct{}

func (slowWriter) Write(p []byte) (int, error) {
	time.Sleep(time.Second)
	return len(p), nil
}

// A part that is held up just before it waits still starts with the others.
func TestBugPartsStartApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &run{Config: Config{Start: time.Now().Add(time.Minute), Progress: slowWriter{}}}
		if start, err := r.awaitStart(t.Context()); err != nil || !start.Equal(r.Start) || !time.Now().Equal(r.Start) {
			t.Errorf("it starts %v late, with %v", start.Sub(r.Start), err)
		}
	})
}
