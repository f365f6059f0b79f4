package source

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// progress knows how far a partition's records have all been dealt with, while their answers come in any order.
//
// It outlasts rebalances, unless the topic is compacted. Each batch goes on from the one before it or from a committed offset,
// so once a batch and all earlier ones are done, so is every record before its end.
type progress struct {
	mu       sync.Mutex
	open     list.List       // of *batch, as they were fetched
	done     kgo.EpochOffset // zero until a batch is
	furthest int64           // the highest end of a batch that is done
}

// batch is the records that one fetch brought from one partition.
type batch struct {
	progress *progress
	place    *list.Element
	fetched  time.Time
	items    []item
	left     atomic.Int64
	end      kgo.EpochOffset // its own, or that of later batches which are done
}

// item is one record on its way.
type item struct {
	*kgo.Record
	batch    *batch
	producer *api.Producer // under which it was read; nil unless the topic is compacted
	answered atomic.Bool   // though it may yet be sent again, or be on its way to the dead letters
	risked   atomic.Bool   // it has been sent, and may have been applied
}

func (p *progress) add(records []*kgo.Record, producer *api.Producer) []item {
	last := records[len(records)-1]
	b := &batch{progress: p, fetched: time.Now(), items: make([]item, len(records)), end: kgo.EpochOffset{Epoch: last.LeaderEpoch, Offset: last.Offset + 1}}
	for i, r := range records {
		b.items[i].Record, b.items[i].batch, b.items[i].producer = r, b, producer
	}
	b.left.Store(int64(len(records)))
	p.mu.Lock()
	defer p.mu.Unlock()
	b.place = p.open.PushBack(b)
	return b.items
}

// finish is called once, when the record has had its turn or is among the dead letters.
func (it *item) finish() {
	it.answered.Store(true)
	b, p := it.batch, it.batch.progress
	if b.left.Add(-1) > 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.furthest = max(p.furthest, b.end.Offset)
	if earlier := b.place.Prev(); earlier != nil {
		earlier.Value.(*batch).end = b.end
	} else {
		p.done = b.end
	}
	p.open.Remove(b.place)
}

func (p *progress) reached() (_ kgo.EpochOffset, idle bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.done, p.open.Len() == 0
}

// beforeOpen lowers an offset to the start of any open batch, as one may lie before it once a broker has cut its log back.
func (p *progress) beforeOpen(offset int64) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	for place := p.open.Front(); place != nil; place = place.Next() {
		offset = min(offset, place.Value.(*batch).items[0].Offset)
	}
	return offset
}

// unsent returns an offset from which on this member has had no record applied.
func (p *progress) unsent() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	offset := p.furthest
	for place := p.open.Front(); place != nil; place = place.Next() {
		items := place.Value.(*batch).items
		for i := range items {
			if items[i].risked.Load() {
				offset = max(offset, items[i].Offset+1)
			}
		}
	}
	return offset
}

// firstUnanswered may be nil.
func (p *progress) firstUnanswered() *item {
	p.mu.Lock()
	defer p.mu.Unlock()
	for place := p.open.Front(); place != nil; place = place.Next() {
		items := place.Value.(*batch).items
		for i := range items {
			if !items[i].answered.Load() {
				return &items[i]
			}
		}
	}
	return nil
}
