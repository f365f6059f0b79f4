package admission

import "context"

// pullBatch is how many items one task pays for. A loop that waited for each would get
// only one a round.
const pullBatch = 16

// skipsPerItem is how many items a loop can pass over in the time that it takes to work on one.
const skipsPerItem = 64

// Puller paces a loop that takes promised work from a disk. What the node has no time for
// stays there, where it costs nothing. It is for one goroutine.
type Puller struct {
	Queue *Queue
	Kind  string // of work: see [PromisedFlow]
	paid  int
	skips int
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

// Skip is for an item that the loop reads and leaves. That is promised work too, since what is due lies behind
// it. As background work, each stretch of such items would wait for tens of milliseconds on a busy node.
func (p *Puller) Skip(ctx context.Context) {
	if p.skips++; p.skips%skipsPerItem == 0 {
		p.Next(ctx) // the next item that is taken notices an end
	}
}
