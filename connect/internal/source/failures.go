package source

import (
	"context"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
)

// A record that became a dead letter without a turn has left its id free, and its key's later records have gone ahead.
// If it were sent when it is read again, as after a restart or in a replay, it might succeed, and overwrite what they did.
// So it is passed over, and only its letter brings it back. A refused record needs none of this: its receipt keeps its place.

// failures are those records, as the dead letters had them after some assignment of partitions.
type failures struct {
	assignment int
	failed     map[failure]bool
}

// failure is a record as its letter names it. The first id tells it from another that has had its offset.
type failure struct {
	offsetIn
	firstID string
}

func offsetOf(letter *kgo.Record) offsetIn {
	partition, _ := strconv.ParseInt(says(letter, "partition"), 10, 32)
	offset, _ := strconv.ParseInt(says(letter, "offset"), 10, 64)
	return offsetIn{int32(partition), offset}
}

// hasFailedBefore reads the dead letters once for each assignment, and only if that has a record which may have been read before.
func (c *consumer) hasFailedBefore(ctx context.Context, p *partition, r *kgo.Record) (bool, error) {
	assignment, inherited := c.offsets.assignmentOf(p)
	if r.Offset >= inherited {
		return false, nil
	} else if c.failures.assignment < assignment {
		latest, starts := c.offsets.starts()
		failed, refused := map[failure]bool{}, map[failure]bool{}
		err := c.ownLetters(ctx, func(letter *kgo.Record) {
			f := failure{offsetOf(letter), says(letter, "first-id")}
			if start, owned := starts[f.partition]; owned && f.offset >= start && says(letter, "read-by") != "" {
				refused[f] = refused[f] || says(letter, "code") == string(client.CodeRefused)
				failed[f] = !refused[f]
			}
		})
		if err != nil {
			return false, err
		}
		c.failures = failures{latest, failed}
	}
	return len(c.failures.failed) > 0 && c.failures.failed[failure{offsetIn{r.Partition, r.Offset}, c.firstIDOf(r)}], nil
}
