package disk

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/admission"
)

// grant is one compaction's handle. It makes that background work at each block. To do so only at
// writes to its file is not enough: large rows that compress well take many milliseconds to fill one buffer.
type grant struct {
	*scheduler
	slicers [3]admission.Slicer // for each kind of goroutine that a compaction has
}

func (s *scheduler) grant() *grant {
	slicer := *s.slicer.Load()
	return &grant{s, [...]admission.Slicer{slicer, slicer, slicer}}
}

// MeasureCPU is called under none of Pebble's locks.
func (g *grant) MeasureCPU(kind pebble.CompactionGoroutineKind) { g.slicers[kind].Step() }
