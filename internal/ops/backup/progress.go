package backup

import (
	"cmp"
	"sync"
)

// Defaults of [Options].
const (
	DefaultParallel = 8
	DefaultNodeRate = 128 << 20
)

// Options says how hard to work, and whom to tell. Zero means the default.
type Options struct {
	// Parallel is how many files are worked on at once.
	Parallel int
	// NodeRate bounds the bytes a second that a backup reads from each node.
	NodeRate int
	// Progress is called at each advance, by one goroutine at a time.
	Progress func(Progress)
}

func (o Options) parallel() int { return cmp.Or(o.Parallel, DefaultParallel) }

// Progress is how far a step has come.
type Progress struct {
	Step        string // "Copying"
	Unit        string // "shards"
	Done, Total int
	Bytes       int64 // of rows, before compression
}

// meter counts one step's progress.
type meter struct {
	mu     sync.Mutex
	now    Progress
	report func(Progress)
}

func (o Options) begin(step string, total int, unit string) *meter {
	m := &meter{now: Progress{Step: step, Unit: unit, Total: total}, report: o.Progress}
	m.add(0, 0)
	return m
}

func (m *meter) add(done, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.now.Done += done
	m.now.Bytes += int64(bytes)
	if m.report != nil {
		m.report(m.now)
	}
}
