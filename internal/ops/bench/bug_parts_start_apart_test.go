package bench

import (
	"testing"
	"testing/synctest"
	"time"
)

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
