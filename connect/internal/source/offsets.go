package source

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/keelhaul/keelhaul/connect/internal/config"
)

// offsets is one member's part in the consumer group: where its partitions begin, and what is committed for them.
type offsets struct {
	name  config.Name
	topic string
	basis basis

	mu         sync.Mutex
	partitions map[int32]*partition
}

type partition struct {
	progress
	owned     bool
	fromStart bool // its committed offset is an earlier topic's
	trail     trail
	committed kgo.EpochOffset // by this member
}

func (o *offsets) options() []kgo.Opt {
	return []kgo.Opt{
		kgo.ConsumerGroup(o.name.Group()), kgo.ConsumeTopics(o.topic), kgo.DisableAutoCommit(),
		kgo.ConsumeStartOffset(kgo.NewOffset().AtStart()), // which the next option would otherwise make the end
		kgo.ConsumeResetOffset(kgo.NoResetOffset()),       // records that the topic has dropped unread are an error
		kgo.KeepControlRecords(),                          // so that offsets pass the markers of transactions too
		kgo.OnOffsetsFetched(o.assigned), kgo.AdjustFetchOffsetsFn(o.starts), kgo.OnPartitionsLost(o.lost),
		kgo.OnPartitionsRevoked(func(ctx context.Context, kafka *kgo.Client, revoked map[string][]int32) {
			_ = o.commit(ctx, kafka) // it only spares the next member some repeats
			o.lost(ctx, kafka, revoked)
		}),
	}
}

func (o *offsets) partition(number int32) *partition {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.partitions[number] == nil {
		o.partitions[number] = new(partition)
	}
	return o.partitions[number]
}

func (o *offsets) assigned(_ context.Context, _ *kgo.Client, response *kmsg.OffsetFetchResponse) error {
	for _, topic := range response.Topics {
		for _, fetched := range topic.Partitions {
			b := readBookmark(*cmp.Or(fetched.Metadata, new("")), o.basis)
			if err := b.check(o.basis, o.name); err != nil {
				return err
			}
			p := o.partition(fetched.Partition)
			o.mu.Lock()
			p.committed, _ = p.reached() // what it finished while another member had it may be far behind
			if p.owned, p.trail, p.fromStart = true, b.Trail, b.TopicID != o.basis.TopicID; p.fromStart {
				p.trail = trail{{}}
			} else if len(p.trail) == 0 {
				p.trail = trail{{0, max(fetched.Offset, 0)}}
			}
			o.mu.Unlock()
		}
	}
	return nil
}

func (o *offsets) starts(_ context.Context, starts map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for number := range starts[o.topic] {
		if p := o.partitions[number]; p != nil && p.fromStart {
			starts[o.topic][number] = kgo.NoResetOffset().AtStart()
		}
	}
	return starts, nil
}

func (o *offsets) lost(_ context.Context, _ *kgo.Client, lost map[string][]int32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, number := range lost[o.topic] {
		if p := o.partitions[number]; p != nil {
			p.owned = false
		}
	}
}

// commit saves how far the member's partitions have come.
func (o *offsets) commit(ctx context.Context, kafka *kgo.Client) (err error) {
	news, bookmarks := map[int32]kgo.EpochOffset{}, map[int32]string{}
	o.mu.Lock()
	for number, p := range o.partitions {
		if done, _ := p.reached(); p.owned && done != p.committed {
			p.trail = p.trail.with(time.Now(), done.Offset)
			news[number], bookmarks[number] = done, bookmark{o.basis, p.trail}.String()
		}
	}
	o.mu.Unlock()
	if len(news) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	ctx = kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		for _, topic := range request.Topics {
			for i, p := range topic.Partitions {
				topic.Partitions[i].Metadata = new(bookmarks[p.Partition])
			}
		}
		return nil
	})
	kafka.CommitOffsetsSync(ctx, map[string]map[int32]kgo.EpochOffset{o.topic: news},
		func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, failure error) {
			if err = failure; err == nil {
				err = o.noteCommitted(response, news)
			}
		})
	return err
}

func (o *offsets) noteCommitted(response *kmsg.OffsetCommitResponse, news map[int32]kgo.EpochOffset) (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, topic := range response.Topics {
		for _, p := range topic.Partitions {
			switch failure := kerr.ErrorForCode(p.ErrorCode); failure {
			case nil:
				o.partitions[p.Partition].committed = news[p.Partition]
			case kerr.RebalanceInProgress, kerr.IllegalGeneration:
			default:
				err = failure
			}
		}
	}
	return err
}

// oldest returns the record that has waited longest for an answer, or nil. It is idle if every record is done.
func (o *offsets) oldest() (oldest *item, idle bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	idle = true
	for _, p := range o.partitions {
		if _, done := p.reached(); !done {
			idle = false
		}
		if it := p.firstUnanswered(); it != nil && (oldest == nil || it.batch.fetched.Before(oldest.batch.fetched)) {
			oldest = it
		}
	}
	return oldest, idle
}
