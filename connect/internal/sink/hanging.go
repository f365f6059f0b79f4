package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// A broker that ends a transaction while a partition has no leader takes that for deleted, and writes no marker there. The
// transaction then hangs, and nothing behind it can be read, until the same producer's next one in that partition ends both.

// succeed fences the part's last owner, and ends its transaction everywhere as the coordinator has decided.
//
// The fence wipes that decision out, so a crash here loses it. If the page's cursor hangs, the page is then aborted and
// written again. If only its records do, nothing shows whether the cursor has passed them, and [topic.prepare] fails.
func (t *topic) succeed(ctx context.Context) error {
	described, err := t.admin.DescribeTransactions(ctx, t.owner)
	last := described[t.owner]
	if err := cmp.Or(err, last.Err); err != nil && !errors.Is(err, kerr.TransactionalIDNotFound) {
		return fmt.Errorf("asking for the last transaction of %s: %w", t.owner, err)
	} else if strings.HasPrefix(last.State, "Prepare") {
		return fmt.Errorf("the last transaction of %s is still ending", t.owner)
	} else if err := t.takeOver(ctx); err != nil {
		return err
	}
	// Its end may have raised the epoch by one. One that is older still is not the last.
	decided := strings.HasPrefix(last.State, "Complete") && !slices.ContainsFunc(t.hanging, func(p kadm.DescribedProducer) bool { return p.ProducerEpoch < last.ProducerEpoch-1 })
	if decided || slices.ContainsFunc(t.hanging, func(p kadm.DescribedProducer) bool { return p.Topic == t.cursorsTopic }) {
		return t.endHanging(ctx, kgo.TransactionEndTry(decided && last.State == "CompleteCommit"))
	}
	return nil
}

// takeOver makes the producer, which ends the last owner's transaction, and notes the partitions in which that hangs.
func (t *topic) takeOver(ctx context.Context, options ...kgo.Opt) (err error) {
	if t.producer != nil {
		t.producer.Close()
	}
	if t.producer, err = t.client(append(options, kgo.TransactionalID(t.owner))...); err != nil {
		return err
	}
	id, _, err := t.producer.ProducerID(ctx)
	if err != nil {
		return fmt.Errorf("taking the transactional id %s: %w", t.owner, err)
	}
	described, err := t.admin.DescribeProducers(ctx, kadm.TopicsSet{t.name: nil, t.cursorsTopic: nil})
	t.hanging = nil
	described.EachPartition(func(p kadm.DescribedProducersPartition) {
		if own, ok := p.ActiveProducers[id]; ok && own.CurrentTxnStartOffset >= 0 {
			t.hanging = append(t.hanging, own)
		}
		err = cmp.Or(err, p.Err)
	})
	if err != nil {
		return fmt.Errorf("looking for open transactions in %s: %w", t.name, err)
	}
	return nil
}

// endHanging writes a tombstone of no actor wherever a transaction hangs, since one without a record gets no marker.
func (t *topic) endHanging(ctx context.Context, end kgo.TransactionEndTry) error {
	var records []*kgo.Record
	for _, p := range t.hanging {
		records = append(records, &kgo.Record{Topic: p.Topic, Partition: p.Partition, Key: []byte("/")})
	}
	if len(records) == 0 {
		return nil
	}
	slog.Warn("ending a transaction that a broker has left hanging", "transactional_id", t.owner, "commit", end)
	if err := t.takeOver(ctx, kgo.RecordPartitioner(kgo.ManualPartitioner())); err != nil {
		return err
	} else if err := t.transact(ctx, records, end); err != nil {
		return err
	}
	return t.takeOver(ctx)
}
