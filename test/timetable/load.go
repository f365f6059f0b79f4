// Package timetable has a load that tries the order of an actor's timers: chains, ties, failures, large
// messages and long lists, in crowds that come due together. The simulator runs it under its faults.
package timetable

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	meanPause    = 4 * time.Second
	largestCrowd = 32
	rushCrowd    = 200
	// large takes some of a host's workspace. In a state it has a timer wait before it is screened, and in a message after that.
	large = 1500
	// All times are multiples of tick, so that many tie. It is shorter than a commit, so chains fall behind even without a fault.
	tick = 2 * time.Millisecond
	// manyTimers is more than a host keeps a list of.
	manyTimers   = 70
	settleWithin = 2 * time.Minute
)

// Timetables is the actor type of [Timetable].
var Timetables = actor.Define("timetable", actor.On[Plan]("plan"), actor.On[Step]("step"), actor.On[End]("end"))

// Timetable notes its sound timers as they fire.
type Timetable struct {
	Fired []Firing `json:"fired"`
	Cargo string   `json:"cargo"`
	Ended bool     `json:"ended"`
}

// Firing is one timer's turn.
type Firing struct {
	Name  string `json:"name"`
	DueMs int64  `json:"due_ms"`
}

// Plan sets the first steps of some chains, some timers that are far off, and an [End] that is due after all the steps.
type Plan struct {
	Chains []Step `json:"chains"`
	FarOff int    `json:"far_off"`
	Cargo  int    `json:"cargo"` // bytes in the state
}

// Step is one of a chain. It is due a gap after the one before, or after the plan.
type Step struct {
	Chain string        `json:"chain"`
	Gap   time.Duration `json:"gap"`
	More  int           `json:"more"`
	Fails bool          `json:"fails"` // always, and so holds up no other
	Cargo string        `json:"cargo"`
}

// End cancels the timers that are left.
type End struct {
	Left []string `json:"left"`
}

// Apply implements [actor.Message].
func (m Plan) Apply(t *actor.Turn[Timetable]) error {
	t.State.Cargo = strings.Repeat("x", m.Cargo)
	start, length, end := t.Now().Add(time.Second), time.Duration(0), End{}
	for _, step := range m.Chains {
		t.SetTimerAt(step.Chain, start.Add(step.Gap), step)
		length = max(length, step.Gap*time.Duration(1+step.More))
		if step.Fails {
			end.Left = append(end.Left, step.Chain)
		}
	}
	for i := range m.FarOff {
		end.Left = append(end.Left, fmt.Sprint("far", i))
		t.SetTimer(fmt.Sprint("far", i), 24*time.Hour, Step{})
	}
	t.SetTimerAt("end", start.Add(length+tick), end)
	return nil
}

// Apply implements [actor.Message].
func (m Step) Apply(t *actor.Turn[Timetable]) error {
	if m.Fails {
		panic("as planned")
	}
	t.State.Fired = append(t.State.Fired, Firing{m.Chain, t.Due().UnixMilli()})
	if m.More--; m.More >= 0 {
		t.SetTimerAt(m.Chain, t.Due().Add(m.Gap), m)
	}
	return nil
}

// Apply implements [actor.Message].
func (m End) Apply(t *actor.Turn[Timetable]) error {
	t.State.Fired, t.State.Ended = append(t.State.Fired, Firing{"end", t.Due().UnixMilli()}), true
	for _, name := range m.Left {
		t.CancelTimer(name)
	}
	return nil
}

func drawPlan(r *rand.Rand) Plan {
	p, cargo := Plan{Cargo: large * r.IntN(2)}, strings.Repeat("x", large*r.IntN(2))
	if r.IntN(6) == 0 {
		p.FarOff = manyTimers
	}
	for i := range 1 + r.IntN(4) {
		gap := tick << r.IntN(5)
		p.Chains = append(p.Chains, Step{Chain: fmt.Sprint("chain", i), Gap: gap, More: r.IntN(6), Fails: r.IntN(8) == 0, Cargo: cargo})
	}
	return p
}

// rush is for a crowd in which some actor always waits for memory, until all are through.
func rush() Plan {
	return Plan{Cargo: large, Chains: []Step{{Chain: "chain", Gap: tick, More: 2, Cargo: strings.Repeat("x", large)}}}
}

// firings is how many a plan comes to.
func (m Plan) firings() int {
	n := 1
	for _, step := range m.Chains {
		if !step.Fails {
			n += 1 + step.More
		}
	}
	return n
}

// Exercise hands out plans until ctx ends, and then checks that each actor has fired all its sound timers, in the order of their times.
func Exercise(ctx context.Context, config client.Config, r *rand.Rand) error {
	config.Types = []actor.Definition{Timetables}
	c, err := client.New(config)
	if err != nil {
		return err
	}
	defer c.Close()
	patient, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	var plans []Plan
	var sending sync.WaitGroup
	var failures sync.Map
	for wake.After(ctx, time.Duration(r.Int64N(int64(2*meanPause)))) {
		plan, crowd := drawPlan(r), largestCrowd>>r.IntN(5)
		if len(plans) == 0 {
			plan, crowd = rush(), rushCrowd
		}
		for range crowd {
			key := keyOf(len(plans))
			plans = append(plans, plan)
			sending.Go(func() { failures.Store(key, client.Send(patient, c, "plan", key, plan)) })
		}
	}
	defer time.AfterFunc(settleWithin, giveUp).Stop()
	sending.Wait()
	for i, plan := range plans {
		sent, _ := failures.Load(keyOf(i))
		err, _ := sent.(error)
		if err == nil {
			err = check(patient, c, keyOf(i), plan)
		}
		if err != nil {
			return fmt.Errorf("timetable/%s: %w", keyOf(i), err)
		}
	}
	return nil
}

func keyOf(i int) actor.Key[Timetable] { return actor.Key[Timetable](fmt.Sprint("t", i)) }

func check(ctx context.Context, c *client.Client, key actor.Key[Timetable], plan Plan) error {
	for {
		table, err := client.Read(ctx, c, key)
		switch {
		case err != nil:
			return errors.Join(errors.New("its timers have not been seen to end"), err)
		case !slices.IsSortedFunc(table.Fired, func(a, b Firing) int { return int(a.DueMs - b.DueMs) }):
			return fmt.Errorf("a timer has passed an earlier one: %v", table.Fired)
		case table.Ended && len(table.Fired) != plan.firings():
			return fmt.Errorf("%d timers have fired by its end, and not %d: %v", len(table.Fired), plan.firings(), table.Fired)
		case table.Ended:
			return nil
		}
		wake.After(ctx, time.Second)
	}
}
