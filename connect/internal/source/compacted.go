package source

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// The next owner of a compacted partition may find records gone that this member holds, and apply their keys' later ones. So
// each assignment has a higher epoch, which its sends carry, and an actor that has had one refuses the earlier ones: see [api.Producer].
//
// A cluster before [api.ProducerVersion] cannot do that. So a member also sends only while its
// group cannot have given it up, and drops what it holds when it loses a partition.

// newProducers is for partitions whose assignment has just been written to the ledger. Their epoch is where that now ends.
// The leader's epoch comes first in it, since a broker that has lost the end of a log gives its offsets out again.
func (o *offsets) newProducers(ctx context.Context, assigned map[int32]entry) (map[int32]*api.Producer, error) {
	if !o.compacted {
		return nil, nil
	}
	ledger, err1 := topics.Describe(ctx, o.kafka, o.ledger())
	ends, err2 := kadm.NewClient(o.kafka).ListEndOffsets(ctx, o.ledger())
	if err := cmp.Or(err1, err2, ends.Error()); err != nil {
		return nil, fmt.Errorf("asking where %s ends: %w", o.ledger(), err)
	}
	end, producers := ends[o.ledger()][0], map[int32]*api.Producer{}
	if end.Offset <= 0 {
		return nil, fmt.Errorf("the topic %s has lost what was just written to it", o.ledger())
	}
	for number := range assigned {
		stream := sha256.Sum256(fmt.Appendf(nil, "%s %s %d", topicIDText(ledger.ID), o.topicID, number))
		producers[number] = &api.Producer{Stream: binary.BigEndian.Uint64(stream[:]), Epoch: uint64(max(end.LeaderEpoch, 0))<<40 + uint64(end.Offset)}
	}
	return producers, nil
}

// producers returns the present ones. A partition may be lost and regained while its records wait behind another's.
func (o *offsets) producers() map[int32]*api.Producer {
	if !o.compacted {
		return nil
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	producers := make(map[int32]*api.Producer, len(o.partitions))
	for number, p := range o.partitions {
		producers[number] = p.producer
	}
	return producers
}

// outdated reports whether a record was read under an assignment that has ended. If it is rejected, as by
// the fence, it is dropped unfinished. No offset has passed it, so the partition's next owner deals with it.
func (o *offsets) outdated(it *item) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.partitions[it.Partition].producer != it.producer
}

// producerOf is what a record's send may say of its producer.
func (c *consumer) producerOf(it *item) *api.Producer {
	if !c.keelhaul.FencesProducers() {
		return nil
	}
	return it.producer
}

// producerFault is nil unless a node has rejected a send for its producer, which is no fault of the record's.
func (c *consumer) producerFault(problem *client.Error) error {
	if problem.Code == api.ErrProducerFenced.Code {
		return fmt.Errorf("a later owner of a partition has passed this connector; if that goes on, as after Kafka's disks were put back, "+
			"stop the connectors, delete the topic %s, and start them again", c.ledger())
	} else if problem.Code == client.CodeInvalid && strings.HasPrefix(problem.Detail, `a send has no field "producer"`) {
		return errors.New("a node has answered that runs an earlier release than its cluster; upgrade it")
	}
	return nil
}

// lease is less than the group's session time-out.
const lease = 4 * time.Second

func (o *offsets) renewLease(ctx context.Context) {
	until := time.Now().Add(lease)
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	if o.compacted && o.stillMember(ctx, o.group()) == nil {
		o.keelhaul.SendUntil(until)
	}
}

// holds reports whether a record of some partitions has been read, and has had no answer.
func (o *offsets) holds(partitions map[string][]int32) bool {
	return slices.ContainsFunc(partitions[string(o.Topic)], func(number int32) bool { return o.partition(number).firstUnanswered() != nil })
}

// errLeftBehind ends a run, which alone makes its client drop what it holds.
var errLeftBehind = errors.New("a partition has moved to another connector, which may pass records that are still held here if the topic has been compacted")

// mayHold fails if records that were read under a producer, and have just been added to a partition, must not be sent.
func (o *offsets) mayHold(p *partition, producer *api.Producer) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.compacted && (!p.owned || p.producer != producer) {
		return errLeftBehind
	}
	return nil
}
