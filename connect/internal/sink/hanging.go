package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
)

// A broker that ends a transaction while a partition has no leader takes that for deleted, and writes no marker there. The
// transaction then hangs, and nothing behind it can be read, until the same producer's next one in that partition ends both.
// So a page's transaction begins only when the one before it is seen to have ended everywhere.

// markersWithin is how long a transaction's markers may take before the part is claimed anew, which mends one that hangs.
const markersWithin = 3 * time.Second

// succeed fences the part's last owner, and ends its transaction everywhere as the coordinator has decided.
//
// The fence wipes that decision out, so it waits until every partition answers and the decision is noted. If there is none, a page
// whose cursor hangs is aborted and written again. If only its records do, nothing shows whether the cursor has passed them, and [topic.prepare] fails.
// So it does if the transaction that was to commit a hanging page has been aborted, and has taken some of the page with it.
func (t *topic) succeed(ctx context.Context) error {
	described, err := t.admin.DescribeTransactions(ctx, t.owner)
	last := described[t.owner]
	if err := cmp.Or(err, last.Err); err != nil && !errors.Is(err, kerr.TransactionalIDNotFound) {
		return fmt.Errorf("asking for the last transaction of %s: %w", t.owner, err)
	} else if strings.HasPrefix(last.State, "Prepare") {
		return fmt.Errorf("the last transaction of %s is still ending", t.owner)
	}
	noted, err := t.noted(ctx)
	if err != nil {
		return err
	}
	decided := decision{Producer: last.ProducerID, Epoch: last.ProducerEpoch, State: last.State}
	open, err := t.openOf(ctx, last.ProducerID, t.allPartitions())
	if err != nil {
		return err
	} else if last.State == "Empty" || noted.Mending != "" && last.State != "CompleteCommit" {
		decided = noted
	} else if noted.Mending != "" || len(open) > 0 && decided.covers(open) {
		err = t.note(ctx, decided)
	}
	if err != nil {
		return err
	} else if err := t.takeOver(ctx); err != nil {
		return err
	} else if t.spoilt = decided.Mending != "" && decided.Mending != digest(t.hanging); t.spoilt {
		return t.abortHanging(ctx)
	} else if decided.Mending != "" || decided.State == "CompleteCommit" && decided.covers(t.hanging) {
		return t.commitHanging(ctx, decided)
	} else if decided.covers(t.hanging) {
		return t.abortHanging(ctx)
	} else if slices.ContainsFunc(t.hanging, func(p kadm.DescribedProducer) bool { return p.Topic == t.cursorsTopic }) {
		return t.abortHanging(ctx)
	}
	return nil
}

func (t *topic) allPartitions() kadm.TopicsSet {
	return kadm.TopicsSet{t.name: nil, t.cursorsTopic: nil}
}

// takeOver makes the producer, which ends the last owner's transaction, and notes the partitions in which that hangs.
func (t *topic) takeOver(ctx context.Context) (err error) {
	if t.producer != nil {
		t.producer.Close()
	}
	if t.producer, err = t.client(kgo.TransactionalID(t.owner), kgo.RecordPartitioner(kgo.ManualPartitioner())); err != nil {
		return err
	}
	t.hanging, err = t.unended(ctx, t.allPartitions())
	return err
}

// unended finds those of some partitions in which the producer has an open transaction.
func (t *topic) unended(ctx context.Context, partitions kadm.TopicsSet) ([]kadm.DescribedProducer, error) {
	id, _, err := t.producer.ProducerID(ctx)
	if err != nil {
		return nil, fmt.Errorf("taking the transactional id %s: %w", t.owner, err)
	}
	return t.openOf(ctx, id, partitions)
}

func (t *topic) openOf(ctx context.Context, id int64, partitions kadm.TopicsSet) (open []kadm.DescribedProducer, _ error) {
	described, err := t.admin.DescribeProducers(ctx, partitions)
	described.EachPartition(func(p kadm.DescribedProducersPartition) {
		if own, ok := p.ActiveProducers[id]; ok && own.CurrentTxnStartOffset >= 0 {
			open = append(open, own)
		}
		err = cmp.Or(err, p.Err)
	})
	if err != nil {
		return nil, fmt.Errorf("looking for open transactions in %s and %s: %w", t.name, t.cursorsTopic, err)
	}
	return open, nil
}

// awaitMarkers fails unless the transaction that had some records soon ends in all their partitions.
func (t *topic) awaitMarkers(ctx context.Context, records []*kgo.Record) error {
	var written kadm.TopicsSet
	for _, r := range records {
		written.Add(r.Topic, r.Partition)
	}
	for began := time.Now(); job.Sleep(ctx, time.Millisecond+time.Since(began)/4); {
		if open, err := t.unended(ctx, written); err != nil || len(open) == 0 {
			return err
		} else if time.Since(began) > markersWithin {
			return fmt.Errorf("the brokers have not ended a transaction in partition %d of %s", open[0].Partition, open[0].Topic)
		}
	}
	return ctx.Err()
}

// commitHanging has only one try, so it waits until the partitions take writes. It notes that it has begun, until it is seen to have ended.
func (t *topic) commitHanging(ctx context.Context, d decision) error {
	if len(t.hanging) == 0 {
		return nil
	}
	for _, p := range t.hanging {
		if err := topics.TakesWrites(ctx, t.kafka, p.Topic, p.Partition); err != nil {
			return fmt.Errorf("ending the last transaction of %s: %w", t.owner, err)
		}
	}
	d.Mending = digest(t.hanging)
	if err := t.note(ctx, d); err != nil {
		return err
	} else if err := t.endHanging(ctx, kgo.TryCommit); err != nil {
		return err
	}
	d.Mending = ""
	if err := t.note(ctx, d); err != nil {
		return err
	}
	return t.takeOver(ctx)
}

func (t *topic) abortHanging(ctx context.Context) error {
	if len(t.hanging) == 0 {
		return nil
	} else if err := t.endHanging(ctx, kgo.TryAbort); err != nil {
		return err
	}
	return t.takeOver(ctx)
}

// forgetSpoilt is for a part that has no cursor, as after a refill, and so lacks nothing that it will not write.
func (t *topic) forgetSpoilt(ctx context.Context) error {
	if !t.spoilt || t.cursors[t.part] != "" {
		return nil
	}
	t.spoilt = false
	return t.note(ctx, decision{})
}

// endHanging writes a tombstone of no actor wherever a transaction hangs, since one without a record gets no marker.
func (t *topic) endHanging(ctx context.Context, end kgo.TransactionEndTry) error {
	var records []*kgo.Record
	for _, p := range t.hanging {
		records = append(records, &kgo.Record{Topic: p.Topic, Partition: p.Partition, Key: []byte("/")})
	}
	slog.Warn("ending a transaction that a broker has left hanging", "transactional_id", t.owner, "commit", end)
	return t.transact(ctx, records, end)
}
