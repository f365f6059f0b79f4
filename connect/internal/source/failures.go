package source

import (
	"context"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
)

// A record that became a dead letter without a turn has left its id free, and its key's later records have gone ahead.
// If it were sent when it is read again, as after a restart or in a replay, it might succeed, and overwrite what they did.
// So it is passed over, and only its letter brings it back. That holds only for a letter with keelhaul-final:
// earlier releases did send such records again, so one of theirs may have been applied, and nobody would put its letter back.
//
// A refused record's receipt keeps its place, but a restore may lose that. Only the operator knows whether the event
// is then still owed, or its producer has written it anew. So a replay does not send it, and writes a letter that asks.

// failures are those records, as the dead letters had them after some assignment of partitions.
type failures struct {
	assignment int
	fates      map[failure]fate
}

// fate is what a record's letters say of it. A later constant outranks an earlier one.
type fate int

const (
	unknown fate = iota
	failedForGood
	wasRefused
)

func fateIn(letter *kgo.Record) fate {
	if says(letter, "code") == string(client.CodeRefused) {
		return wasRefused
	} else if says(letter, "final") != "" {
		return failedForGood
	}
	return unknown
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

// fateOf reads the dead letters once for each assignment, and only if that has a record which may have been read before.
func (c *consumer) fateOf(ctx context.Context, p *partition, r *kgo.Record) (fate, error) {
	assignment, inherited := c.offsets.assignmentOf(p)
	if r.Offset >= inherited && !c.old.isReplayed(r) {
		return unknown, nil
	} else if c.failures.assignment < assignment {
		latest, starts := c.offsets.starts()
		fates := map[failure]fate{}
		err := c.ownLetters(ctx, func(letter *kgo.Record) {
			f := failure{offsetOf(letter), says(letter, "first-id")}
			if start, owned := starts[f.partition]; owned && f.offset >= start && says(letter, "read-by") != "" {
				fates[f] = max(fates[f], fateIn(letter))
			}
		})
		if err != nil {
			return unknown, err
		}
		c.failures = failures{latest, fates}
	}
	if len(c.failures.fates) == 0 {
		return unknown, nil
	}
	return c.failures.fates[failure{offsetIn{r.Partition, r.Offset}, c.firstIDOf(r)}], nil
}
