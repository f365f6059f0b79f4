package sink

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// decision is what the coordinator has said of a part's last transaction. Later releases must read it.
type decision struct {
	Producer int64  `json:"producer"`
	Epoch    int16  `json:"epoch"`
	State    string `json:"state"`
	// Mending stops the part until a refill, unless it is the [digest] of what hangs. Release 5002eb52 noted that when it
	// began a transaction which was to commit it. If that one is aborted, so is what hung.
	Mending string `json:"mending,omitempty"`
}

// unknownEnd is the Mending of a part whose cursor was aborted, though the rest of its page may have been committed.
const unknownEnd = "unknown"

// digest names the offsets at which a transaction is open.
func digest(open []kadm.DescribedProducer) string {
	var places []string
	for _, p := range open {
		places = append(places, fmt.Sprintln(p.Topic, p.Partition, p.CurrentTxnStartOffset))
	}
	slices.Sort(places)
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(places, ""))))
}

// covers reports whether it says how to end what is open in some partitions. The transaction's end may have raised the epoch by one.
func (d decision) covers(open []kadm.DescribedProducer) bool {
	return strings.HasPrefix(d.State, "Complete") && !slices.ContainsFunc(open, func(p kadm.DescribedProducer) bool {
		return p.ProducerID != d.Producer || p.ProducerEpoch < d.Epoch-1 || p.ProducerEpoch > d.Epoch
	})
}

// note keeps a decision as the metadata of the part's group, whose offset has no other use. In a topic it could not be read past what hangs.
func (t *topic) note(ctx context.Context, d decision) (err error) {
	text, _ := json.Marshal(d)
	ctx = kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		request.Topics[0].Partitions[0].Metadata = new(string(text))
		return nil
	})
	t.member.CommitOffsetsSync(ctx, map[string]map[int32]kgo.EpochOffset{t.cursorsTopic: {0: {Epoch: -1}}},
		func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, failure error) {
			if err = failure; err != nil {
				return
			}
			for _, topic := range response.Topics {
				for _, p := range topic.Partitions {
					err = cmp.Or(err, kerr.ErrorForCode(p.ErrorCode))
				}
			}
		})
	if err != nil {
		return fmt.Errorf("noting how the last transaction of %s has ended: %w", t.owner, err)
	}
	return nil
}

// noted returns the latest decision that any connector has noted, or one that covers nothing.
func (t *topic) noted(ctx context.Context) (d decision, _ error) {
	offsets, err := t.admin.FetchOffsets(ctx, t.owner)
	if err := cmp.Or(err, offsets.Error()); err != nil {
		return d, fmt.Errorf("asking how the last transaction of %s has ended: %w", t.owner, err)
	} else if json.Unmarshal([]byte(offsets[t.cursorsTopic][0].Metadata), &d) != nil {
		return decision{}, nil
	}
	return d, nil
}
