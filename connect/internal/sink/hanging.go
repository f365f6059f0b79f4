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
)

// A broker that ends a transaction while a partition has no leader takes that for deleted, and writes no marker there. The
// transaction then hangs, and nothing behind it can be read, until the same producer's next one in that partition ends both.
// So a page's transaction begins only when the one before it is seen to have ended everywhere.

// markersWithin is how long a transaction's markers may take before the part is claimed anew, which mends one that hangs.
const markersWithin = 3 * time.Second

// succeed fences the part's last owner, and ends its transaction everywhere. It leaves the cursors read.
//
// What hangs is always aborted, and written again if the coordinator has committed it (rewrite.go). If there is no
// decision, nothing shows whether the rest of the page counts, and [topic.prepare] fails. A cursor that hangs is aborted
// even so, since a refill must read past it.
func (t *topic) succeed(ctx context.Context) error {
	decided, err := t.lastDecision(ctx)
	if err != nil {
		return err
	} else if err := t.takeOver(ctx); err != nil {
		return err
	}
	committed := decided.State == "CompleteCommit" && decided.covers(t.hanging)
	if decided.Mending != "" {
		committed = decided.Mending == digest(t.hanging)
		t.spoilt = !committed
	}
	var copies hungRecords
	if committed && len(t.hanging) > 0 {
		if copies, err = t.listHanging(ctx, decided); err != nil {
			return err
		}
	}
	cursorHangs := slices.ContainsFunc(t.hanging, func(p kadm.DescribedProducer) bool { return p.Topic == t.cursorsTopic })
	var undecided []kadm.DescribedProducer
	if cursorHangs && !committed && !t.spoilt && !decided.covers(t.hanging) {
		undecided, t.spoilt = t.hanging, true
		if err := t.note(ctx, decision{Mending: unknownEnd}); err != nil {
			return err
		}
	}
	if committed || t.spoilt || decided.covers(t.hanging) {
		if err := t.abortHanging(ctx); err != nil {
			return err
		}
	}
	if err := t.readCursors(ctx); err != nil {
		return err
	} else if len(t.hanging) > 0 {
		if !t.listed.hasAll(t.part, t.hanging) {
			return nil
		} else if err := t.abortHanging(ctx); err != nil { // an earlier try was cut short
			return err
		} else if err := t.readCursors(ctx); err != nil { // only what is read after the latest fence is sure
			return err
		}
	}
	if len(undecided) > 0 && t.listed.hasAll(t.part, undecided) { // an earlier owner had the decision, and was cut short
		t.spoilt = false
		if err := t.note(ctx, decision{}); err != nil {
			return err
		}
	}
	if t.spoilt { // a commit would wipe the note out
		return nil
	}
	return t.rewrite(ctx, copies)
}

// lastDecision says how the part's last transaction has ended. A fence wipes that out at the coordinator,
// so this fails unless every partition answers, and notes the decision if anything hangs.
func (t *topic) lastDecision(ctx context.Context) (decision, error) {
	described, err := t.admin.DescribeTransactions(ctx, t.owner)
	last := described[t.owner]
	if err := cmp.Or(err, last.Err); err != nil && !errors.Is(err, kerr.TransactionalIDNotFound) {
		return decision{}, fmt.Errorf("asking for the last transaction of %s: %w", t.owner, err)
	} else if strings.HasPrefix(last.State, "Prepare") {
		return decision{}, fmt.Errorf("the last transaction of %s is still ending", t.owner)
	}
	noted, err := t.noted(ctx)
	if err != nil {
		return decision{}, err
	}
	decided := decision{Producer: last.ProducerID, Epoch: last.ProducerEpoch, State: last.State}
	open, err := t.openOf(ctx, last.ProducerID, t.allPartitions())
	if err != nil {
		return decision{}, err
	} else if last.State == "Empty" || noted.Mending != "" && last.State != "CompleteCommit" {
		return noted, nil
	} else if noted.Mending != "" || len(open) > 0 && decided.covers(open) {
		return decided, t.note(ctx, decided)
	}
	return decided, nil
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

// abortHanging writes a tombstone of no actor wherever a transaction hangs, since one without a record gets no marker.
func (t *topic) abortHanging(ctx context.Context) error {
	if len(t.hanging) == 0 {
		return nil
	}
	var records []*kgo.Record
	for _, p := range t.hanging {
		records = append(records, &kgo.Record{Topic: p.Topic, Partition: p.Partition, Key: []byte("/")})
	}
	slog.Warn("aborting a transaction that a broker has left hanging", "transactional_id", t.owner)
	if err := t.transact(ctx, records, kgo.TryAbort); err != nil {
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
