package placement

import "time"

// Health is how a node fared over one sampling period.
type Health struct {
	// Waiting is how many of its threads, on average, were ready to run and had no processor.
	Waiting float64
	// Sync is the mean time of its log's syncs, or zero if there were too few to tell.
	Sync time.Duration
	// Overloaded says that its admission queue kept work waiting, or refused some.
	Overloaded bool
	// Turns is how many turns a second it hosted.
	Turns float64
}

// A margin is by how much one node must differ from another for that to count. The
// factors leave out differences that are small in proportion, and the rest those that do no harm.
type margin struct {
	slowness float64 // a factor, of Waiting and of Sync
	waiting  float64
	sync     time.Duration

	load  float64 // a factor, of the mean over a shard's replicas
	turns float64 // a second
}

// A node begins to lose shards when it stands out by the wide margin. It goes on losing them, and
// gets none back, for as long as it stands out by the narrow one. The gap is the hysteresis.
var (
	wide   = margin{slowness: 2, waiting: 0.2, sync: time.Millisecond, load: 1.25, turns: 100}
	narrow = margin{slowness: 1.25, waiting: 0.1, sync: time.Millisecond / 2, load: 1.1, turns: 50}
)

// slower reports whether a is worse than b in some way, and better in none. The replicas
// of a shard sync and apply the same entries, so their figures can be compared as they are.
func (m margin) slower(a, b Health) bool { return m.worse(a, b) && !m.worse(b, a) }

func (m margin) worse(a, b Health) bool {
	crowded := a.Waiting > m.slowness*b.Waiting+m.waiting
	slowDisk := b.Sync > 0 && a.Sync > time.Duration(m.slowness*float64(b.Sync))+m.sync
	// A queue alone says little: near saturation, one extra shard makes all the difference.
	outrun := a.Overloaded && !b.Overloaded && b.Turns > m.slowness*a.Turns+m.turns
	return crowded || slowDisk || outrun
}

// busier reports whether a load stands out from the mean of its fellows', itself included.
func (m margin) busier(load, mean float64) bool { return load > m.load*mean && load > mean+m.turns }
