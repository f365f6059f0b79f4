package sim

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/timetable"
)

// An actor forgets what it knows of its timers whenever a turn must wait for memory, which no simulated load makes it do.
// So from timerSeeds on, hosts have room for only a few turns, and there are crowds of timers in chains.
const timerSeeds = 13_000_000

const timetableStream = chainStream + 1<<10

func (s *Scenario) aimAtTimers() {
	s.Timetables, s.Hostility, s.Rate = true, Hostility{}, 10
	s.Workspace = pick(env.Seeded(s.Seed, timetableStream+2), 0, int64(32<<10), 128<<10)
}

// runTimetables sets those timers beside the checker's load, until ctx ends.
func (s *simulation) runTimetables(ctx context.Context) error {
	return timetable.Exercise(ctx, s.clientConfig(timetableStream), env.Seeded(s.Seed, timetableStream+1))
}
