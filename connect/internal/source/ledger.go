package source

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/topics"
)

// The ledger is a compacted topic of the source's own. Kafka deletes an idle group's offsets, and its tools set them without their
// bookmarks, so the ledger has a copy of both. A partition gets its entry before any of its records is sent.
//
// Nothing fences a member that writes late. So a bookmark in the group outranks the copy, and an old copy only has more read again.

// entry is the ledger's record of one partition. Later releases must read it.
type entry struct {
	bookmark
	Offset int64 `json:"offset"`
	Rules  rules `json:"rules"`
	// Follows is an earlier Rule that the Rules cover too. The group's bookmark has it until the partition next commits.
	Follows *uint32 `json:"follows,omitempty"`
	descent         // of the bookmark's history
	// Unsent is an offset from which on no record can have been applied. It is known only once the partition's owner has stopped.
	Unsent *int64 `json:"unsent,omitempty"`
}

// descent is where a history of the cluster comes from, as far as a node has told it.
type descent struct {
	Lineage string `json:"lineage,omitempty"`
	// BreaksMs has the dates of the restores and recoveries that led to it. AllDated says that there were no others.
	BreaksMs []int64 `json:"breaks_ms,omitempty"`
	AllDated bool    `json:"all_dated,omitempty"`
}

func (e *ends) ledger() string { return e.Name.Group() + ".bookmarks" }

// openLedger makes it if need be, and returns where the source stands.
func (e *ends) openLedger(ctx context.Context) (map[int32]saved, error) {
	if err := topics.Provide(ctx, e.kafka, e.ledger(), string(e.Topic)); err != nil {
		return nil, err
	}
	e.hasLedger = true
	return e.partitions(ctx)
}

// readLedger returns the entries for the topic's name. They may be of an earlier topic.
func (e *ends) readLedger(ctx context.Context) (map[int32]entry, error) {
	read := topics.ReadOwn
	if !e.hasLedger { // as in a check, which changes nothing
		read = topics.ReadAll
		if _, err := topics.Describe(ctx, e.kafka, e.ledger()); errors.Is(err, kerr.UnknownTopicOrPartition) {
			return nil, nil
		}
	}
	latest, entries := map[int32][]byte{}, map[int32]entry{}
	err := read(ctx, e.brokers, e.ledger(), func(r *kgo.Record) {
		topic, partition, _ := strings.Cut(string(r.Key), "/")
		if number, err := strconv.ParseInt(partition, 10, 32); err == nil && topic == string(e.Topic) {
			latest[int32(number)] = r.Value
		}
	})
	if err != nil {
		return nil, err
	}
	for number, value := range latest {
		var one entry
		if err := json.Unmarshal(value, &one); err != nil {
			return nil, fmt.Errorf("reading the entry of partition %d in %s: %w", number, e.ledger(), err)
		}
		entries[number] = one
	}
	return entries, nil
}

func (e *ends) writeLedger(ctx context.Context, kafka *kgo.Client, entries map[int32]entry) error {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	// A cancelled record fails all that are buffered behind it, such as that of a clean stop. So only time ends one.
	lasting, expire := context.WithCancel(context.WithoutCancel(ctx))
	time.AfterFunc(2*patience, expire)
	answers := make(chan error, len(entries))
	for number, entry := range entries {
		value, _ := json.Marshal(entry)
		kafka.Produce(lasting, &kgo.Record{Topic: e.ledger(), Key: fmt.Appendf(nil, "%s/%d", e.Topic, number), Value: value}, func(_ *kgo.Record, err error) { answers <- err })
	}
	for range entries {
		var err error
		select {
		case err = <-answers:
		case <-ctx.Done(): // which does not end the wait for a record that has left
			err = ctx.Err()
		}
		if err != nil {
			return fmt.Errorf("writing to the topic %s: %w", e.ledger(), err)
		}
	}
	return nil
}
