package admission

import (
	"context"
	"time"
)

// pullBatch is how many items one task pays for. A loop that waited for each would get
// only one a round.
const pullBatch = 16

// Puller paces a loop that takes promised work from a disk. What the node has no time for
// stays there, where it costs nothing. It is for one goroutine.
type Puller struct {
	Queue *Queue
	Kind  string // of work: see [PromisedFlow]
	paid  int
}

// Next waits until the loop may take one more item. It reports false if ctx has ended or
// the node is stopping.
func (p *Puller) Next(ctx context.Context) bool {
	if p.paid == 0 {
		if _, refusal := p.Queue.Wait(ctx, Task{Flow: PromisedFlow(p.Kind), Cost: pullBatch}); refusal != nil {
			return false
		}
		p.paid = pullBatch
	}
	p.paid--
	return true
}

// slice is how long background work runs between two turns in the queue. Left alone, Go
// would give it 10 ms, which each step of a commit would wait for.
const slice = time.Millisecond

// Slicer paces a loop of background work. It is for one goroutine.
type Slicer struct {
	Queue *Queue
	began time.Time
}

// Step yields if the loop has had its slice. Call it often, and not under a lock.
func (s *Slicer) Step() {
	if s.began.IsZero() {
		s.began = time.Now()
	} else if time.Since(s.began) >= slice {
		s.Queue.Yield()
		s.began = time.Now()
	}
}
