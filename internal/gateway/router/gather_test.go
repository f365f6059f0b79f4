package router

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
)

func TestOnlyWhatComesAtAHighRateIsGathered(t *testing.T) {
	const items = 1000
	for _, c := range []struct {
		gap          time.Duration
		groups       int // at most
		longestDelay time.Duration
	}{
		{gap: gatherFor, groups: items},
		{gap: gatherFor / worthGathering, groups: items},
		{gap: gatherFor / 10, groups: items/10 + 2*worthGathering, longestDelay: gatherFor},
		{gap: 0, groups: 1 + worthGathering, longestDelay: gatherFor},
	} {
		synctest.Test(t, func(t *testing.T) {
			type item struct {
				number int
				came   time.Time
			}
			groups := make(chan []item, items+1)
			g := gatherer[item]{pass: func(group []item) {
				if time.Since(group[0].came) > c.longestDelay {
					t.Errorf("with gaps of %v, one waited for %v", c.gap, time.Since(group[0].came))
				}
				groups <- slices.Clone(group)
			}}
			for i := range items {
				g.add(item{i, time.Now()}, time.Now())
				time.Sleep(c.gap)
			}
			time.Sleep(time.Second)
			if len(groups) > c.groups {
				t.Errorf("with gaps of %v there were %d groups", c.gap, len(groups))
			}
			c.longestDelay = 0 // the rush is over
			g.add(item{items, time.Now()}, time.Now())
			close(groups)
			next := 0
			for group := range groups {
				for _, it := range group {
					if it.number != next {
						t.Fatalf("with gaps of %v, %d came in the place of %d", c.gap, it.number, next)
					}
					next++
				}
			}
			if next != items+1 {
				t.Errorf("with gaps of %v, %d went on", c.gap, next)
			}
		})
	}
}

func TestAJoinedSendKeepsNearlyAllOfItsTime(t *testing.T) {
	for _, c := range []struct {
		timeoutsMs []int
		joined     int
	}{
		{[]int{2000, 1990, 2010, 2000}, 4},
		{[]int{2000, 1985, 1970, 1955}, 2}, // each is close to the one before
		{[]int{2000, 2015, 2030}, 2},
		{[]int{20, 1}, 1},
		{[]int{1, 20}, 1},
	} {
		now := time.Now()
		deadline := func(i int) time.Time { return now.Add(time.Duration(c.timeoutsMs[i]) * time.Millisecond) }
		task, joined := newSendTask(nil, admission.Flow{}, deadline(0), nil), 1
		for ; joined < len(c.timeoutsMs) && task.suits(deadline(joined), now); joined++ {
			task.Deadline, task.latest = task.spanWith(deadline(joined))
		}
		if joined != c.joined {
			t.Errorf("of sends with time-outs of %v ms, %d shared a task, want %d", c.timeoutsMs, joined, c.joined)
		}
	}
}
