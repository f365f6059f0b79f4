package placement

import "time"

// Health is how a node fared over one sampling period.
type Health struct {
	// Waiting is how many of its threads, on average, were ready to run and had no processor.
	Waiting float64
	// Running is how many of them were running, or zero if it cannot tell.
	Running float64
	// Idle is how many of the processors that it may use had nothing to do, or nil if it cannot tell.
	// Unlike the rest, this shows before any harm is done that it would be the last to work off a backlog.
	Idle *float64
	// Sync is the mean time of its log's syncs, or zero if there were too few to tell.
	Sync time.Duration
	// Overloaded says that its admission queue kept work waiting, or refused some.
	Overloaded bool
	// Turns is how many turns a second it hosted.
	Turns float64
	// ReadsAll says that its release reads all that any other can have stored, and Outdated that it does not. It may have said neither.
	ReadsAll, Outdated bool
}

// slowdown is how many times longer its work takes than it would if no thread waited, or zero if that is not known.
func (h Health) slowdown() float64 {
	if h.Running == 0 {
		return 0
	}
	return 1 + h.Waiting/h.Running
}

// starvedBeside reports whether a node is slowed down so many times as much as another, and not for doing more work.
func (h Health) starvedBeside(other Health, factor float64) bool {
	return h.slowdown() > factor*other.slowdown() && h.Running <= wide.load*other.Running
}

// fewTurns is a difference, in turns a second, that is not worth a move however light the load.
const fewTurns = 100

// ampleIdle is as many idle processors as are of any use. A larger machine is no healthier for having more.
const ampleIdle = 4

// A margin is by how much one node must differ from another for that to count. The
// factors leave out differences that are small in proportion, and the rest those that do no harm.
type margin struct {
	slowness      float64 // a factor, of Waiting, Idle and Sync
	waiting, idle float64
	sync          time.Duration

	load float64 // a factor, of the mean over a shard's replicas
}

// A node begins to lose shards when it stands out by the wide margin. It goes on losing them, and
// gets none back, for as long as it stands out by the narrow one. The gap is the hysteresis.
var (
	wide   = margin{slowness: 2, waiting: 0.2, idle: 0.25, sync: time.Millisecond, load: 1.25}
	narrow = margin{slowness: 1.25, waiting: 0.1, idle: 0.125, sync: time.Millisecond / 2, load: 1.15}
)

// slower reports whether a is worse than b in some way, and better in none. The replicas
// of a shard sync and apply the same entries, so their figures can be compared as they are.
//
// Nothing makes up for a disk as slow as a grey node's. It leaves the processors idle, since it gathers large batches.
func (m margin) slower(a, b Health) bool {
	return m.worse(a, b) && !m.worse(b, a) || a.Sync >= greySync && wide.slowDisk(a, b)
}

func (m margin) worse(a, b Health) bool {
	// The last two say little by themselves: near saturation, one shard more makes all the
	// difference. They count only against a node that does as much work, or far more.
	// But a few turns more are no excuse if its threads wait longer too, since no shard would move for those.
	excused := b.Turns < 0.75*a.Turns && (a.Turns > b.Turns+fewTurns || !narrow.crowded(a, b))
	shortOfCPU := a.Idle != nil && b.Idle != nil && min(*b.Idle, ampleIdle) > m.slowness*(*a.Idle)+m.idle && !excused
	outrun := a.Overloaded && !b.Overloaded && b.Turns > m.slowness*a.Turns+fewTurns
	return m.crowded(a, b) || m.slowDisk(a, b) || shortOfCPU || outrun
}

func (m margin) slowDisk(a, b Health) bool {
	return b.Sync > 0 && a.Sync > time.Duration(m.slowness*float64(b.Sync))+m.sync
}

func (m margin) crowded(a, b Health) bool { return a.Waiting > m.slowness*b.Waiting+m.waiting }

// busier reports whether a load stands out from the mean of its fellows', itself included.
func (m margin) busier(load, mean float64) bool { return load > m.load*mean && load > mean+fewTurns }
