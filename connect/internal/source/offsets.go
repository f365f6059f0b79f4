package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// offsets is one member's part in the consumer group: where its partitions begin, and what is committed for them.
type offsets struct {
	*ends
	group     func() *kgo.Client // the member's, which may call back before it is returned
	compacted bool               // the topic is, or may be

	saving  sync.Mutex // keeps the member's entries in order
	stopped bool       // its last ones are written

	mu          sync.Mutex
	partitions  map[int32]*partition
	assignments int // so far
}

type partition struct {
	progress
	owned     bool
	producer  *api.Producer // new with each assignment; nil unless the topic is compacted
	entry     entry
	copied    bool            // the ledger has the entry
	bare      bool            // Kafka's tools have set the group's offset, which has yet to get its bookmark back
	inherited int64           // from this offset on, earlier owners have had no record applied
	committed kgo.EpochOffset // by this member

	assignment int   // the one that last gave it to this member
	start      int64 // where it then began
}

func (o *offsets) options() []kgo.Opt {
	return []kgo.Opt{
		kgo.ConsumerGroup(o.Name.Group()), kgo.ConsumeTopics(string(o.Topic)), kgo.DisableAutoCommit(),
		kgo.ConsumeStartOffset(kgo.NewOffset().AtStart()), // which the next option would otherwise make the end
		kgo.ConsumeResetOffset(kgo.NoResetOffset()),       // records that the topic has dropped unread are an error
		kgo.KeepControlRecords(),                          // so that offsets pass the markers of transactions too
		kgo.AdjustFetchOffsetsFn(o.assigned), kgo.OnPartitionsLost(o.lost),
		kgo.OnPartitionsRevoked(func(ctx context.Context, kafka *kgo.Client, revoked map[string][]int32) {
			for began := time.Now(); o.compacted && o.holds(revoked) && time.Since(began) < time.Second && job.Sleep(ctx, 10*time.Millisecond); {
			}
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

// assigned says where some partitions begin, once the ledger says that they are being read.
func (o *offsets) assigned(ctx context.Context, starts map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	o.saving.Lock()
	defer o.saving.Unlock()
	if o.stopped {
		return nil, errors.New("the source has stopped")
	}
	all, err := o.ends.partitions(ctx)
	if err := cmp.Or(err, o.check(all)); err != nil {
		return nil, err
	}
	entries := map[int32]entry{}
	for number := range starts[string(o.Topic)] {
		s, known := all[number]
		if !known {
			return nil, fmt.Errorf("partition %d is too new to have offsets", number)
		} else if entries[number] = o.goingOn(s); !s.inGroup {
			starts[string(o.Topic)][number] = kgo.NoResetOffset().At(s.committed)
		}
	}
	if err := o.writeLedger(ctx, o.kafka, entries); err != nil {
		return nil, err
	}
	producers, err := o.newProducers(ctx, entries)
	if err != nil {
		return nil, err
	}
	for number, entry := range entries {
		p := o.partition(number)
		o.mu.Lock()
		p.committed, _ = p.reached() // what it finished while another member had it may be far behind
		p.owned, p.entry, p.copied, p.inherited = true, entry, true, all[number].unsent
		p.bare, p.producer = all[number].moved, producers[number]
		o.assignments++
		p.assignment, p.start = o.assignments, entry.Offset
		o.mu.Unlock()
	}
	o.renewLease(ctx)
	return starts, nil
}

func (o *offsets) assignmentOf(p *partition) (assignment int, inherited int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return p.assignment, p.inherited
}

// starts says where each partition began when this member last got it, up to the latest assignment.
func (o *offsets) starts() (latest int, starts map[int32]int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	starts = map[int32]int64{}
	for number, p := range o.partitions {
		starts[number] = p.start
	}
	return o.assignments, starts
}

// readsFrom comes before some records of a partition are sent.
func (o *offsets) readsFrom(p *partition, offset int64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p.entry.Trail = p.entry.Trail.upTo(offset)
}

func (o *offsets) lost(_ context.Context, _ *kgo.Client, lost map[string][]int32) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, number := range lost[string(o.Topic)] {
		if p := o.partitions[number]; p != nil {
			if p.owned = false; o.compacted && p.firstUnanswered() != nil {
				o.keelhaul.Fail(errLeftBehind)
			} else if o.compacted {
				o.partitions[number] = new(partition) // its early records will never be finished: see [offsets.outdated]
			}
		}
	}
}

// commit saves how far the member's partitions have come.
func (o *offsets) commit(ctx context.Context, kafka *kgo.Client) error {
	o.saving.Lock()
	defer o.saving.Unlock()
	if o.stopped {
		return nil
	} else if err := o.commitToGroup(ctx, kafka); err != nil {
		return err
	}
	return o.copyToLedger(ctx, kafka)
}

// stop commits for the last time, when nothing more is sent, and notes how far records may have been applied.
func (o *offsets) stop(ctx context.Context, kafka *kgo.Client) error {
	o.saving.Lock()
	defer o.saving.Unlock()
	o.stopped = true
	if err := o.commitToGroup(ctx, kafka); err != nil {
		return err
	} else if err := o.stillMember(ctx, kafka); err != nil {
		return cmp.Or(o.copyToLedger(ctx, kafka), err)
	}
	var unclean error
	o.mu.Lock()
	for number, p := range o.partitions {
		if p.entry.Unsent, p.copied = new(max(p.inherited, p.unsent())), false; p.owned && *p.entry.Unsent > p.entry.Offset {
			unclean = fmt.Errorf("records of partition %d may be applied beyond its committed offset", number)
		}
	}
	o.mu.Unlock()
	return cmp.Or(o.copyToLedger(ctx, kafka), unclean)
}

// stillMember fails if the group may have given the member's partitions to others, whose sends it knows nothing of.
func (o *offsets) stillMember(ctx context.Context, kafka *kgo.Client) error {
	beat := kmsg.NewPtrHeartbeatRequest()
	beat.Group = o.Name.Group()
	beat.MemberID, beat.Generation = kafka.GroupMetadata()
	answer, err := beat.RequestWith(ctx, kafka)
	if err != nil || answer.ErrorCode == kerr.RebalanceInProgress.Code || answer.ErrorCode == kerr.IllegalGeneration.Code {
		return err // a member keeps its partitions through a rebalance until it gives them up
	}
	return kerr.ErrorForCode(answer.ErrorCode)
}

func (o *offsets) copyToLedger(ctx context.Context, kafka *kgo.Client) error {
	entries := map[int32]entry{}
	o.mu.Lock()
	for number, p := range o.partitions {
		if p.owned && !p.copied {
			entries[number] = p.entry
		}
	}
	o.mu.Unlock()
	err := o.writeLedger(ctx, kafka, entries)
	o.mu.Lock()
	defer o.mu.Unlock()
	for number := range entries {
		o.partitions[number].copied = err == nil
	}
	return err
}

func (o *offsets) commitToGroup(ctx context.Context, kafka *kgo.Client) (err error) {
	news, bookmarks := map[int32]kgo.EpochOffset{}, map[int32]string{}
	o.mu.Lock()
	for number, p := range o.partitions {
		if done, _ := p.reached(); p.owned && done != p.committed {
			p.entry.Trail = p.entry.Trail.with(time.Now(), p.beforeOpen(done.Offset))
			news[number], bookmarks[number] = done, p.entry.bookmark.String()
		} else if p.owned && p.bare {
			news[number], bookmarks[number] = kgo.EpochOffset{Epoch: -1, Offset: p.entry.Offset}, p.entry.bookmark.String()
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
	kafka.CommitOffsetsSync(ctx, map[string]map[int32]kgo.EpochOffset{string(o.Topic): news},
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
				own := o.partitions[p.Partition]
				if news[p.Partition] != (kgo.EpochOffset{Epoch: -1, Offset: own.entry.Offset}) { // or else only the bookmark is new
					own.committed = news[p.Partition]
				}
				own.entry.Offset, own.copied, own.bare = news[p.Partition].Offset, false, false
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
