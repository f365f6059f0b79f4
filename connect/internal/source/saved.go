package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

// saved is where the source stands in a partition, which has the offsets from first to end.
type saved struct {
	bookmark
	committed, first, end int64

	rules    rules   // zero if the ledger has none that go with the bookmark
	descent  descent // that of the bookmark's history, as far as the ledger has it
	unsent   int64   // no record from here on can have been applied
	stopped  bool    // its last owner has said so, or else unsent is just the end
	inGroup  bool    // committed is the group's offset
	inLedger bool
	moved    bool // by Kafka's own tools, which is the operator's word for where to go on, and for nothing else
}

// partitions is the one place that works out where a source stands, from its group's offsets and its ledger.
func (e *ends) partitions(ctx context.Context) (map[int32]saved, error) {
	admin, topic := kadm.NewClient(e.kafka), string(e.Topic)
	// In this order, an offset that another member moves meanwhile stays within the bounds.
	firsts, err1 := admin.ListStartOffsets(ctx, topic)
	committed, err2 := admin.FetchOffsets(ctx, e.Name.Group())
	if errors.Is(err2, kerr.GroupIDNotFound) {
		err2 = nil
	}
	entries, err3 := e.readLedger(ctx)
	lasts, err4 := admin.ListEndOffsets(ctx, topic)
	if err := cmp.Or(err1, err2, err3, err4, firsts.Error(), committed.Error(), lasts.Error()); err != nil {
		return nil, fmt.Errorf("fetching the offsets of the group %s: %w", e.Name.Group(), err)
	}
	all := map[int32]saved{}
	for number, first := range firsts[topic] {
		end := lasts[topic][number].Offset
		p := saved{bookmark: bookmark{basis: e.basis}, first: first.Offset, end: end, unsent: end}
		copied := entries[number]
		if p.inLedger = copied.TopicID == e.topicID; p.inLedger {
			p.bookmark, p.committed = copied.bookmark, copied.Offset
		} else if len(entries) == 0 { // or else the partition is younger than the source, which must have all its records
			p.committed = p.first
		}
		if offset, ok := committed[topic][number]; ok && offset.At >= 0 {
			if b, ours := readBookmark(offset.Metadata); !ours {
				p.committed, p.inGroup, p.moved = offset.At, true, true
			} else if b.TopicID == e.topicID {
				p.committed, p.inGroup, p.bookmark = offset.At, true, b
			}
		}
		if p.inLedger && copied.History == p.History {
			p.descent = copied.descent
		}
		if p.inLedger && (copied.Rule == p.Rule || copied.Follows != nil && *copied.Follows == p.Rule) {
			if p.rules = copied.Rules; copied.Unsent != nil && copied.Offset == p.committed {
				p.unsent, p.stopped = min(*copied.Unsent, end), true
			}
		}
		if len(p.Trail) == 0 {
			p.Trail = trail{{0, p.committed}}
		}
		p.Trail = p.Trail.upTo(p.committed)
		all[number] = p
	}
	return all, nil
}

// sameRule reports whether a partition's records would get the actors and ids that they were sent with.
func (e *ends) sameRule(p saved) bool {
	if p.rules.Digests == nil {
		return p.Rule == e.basis.Rule
	}
	return p.rules.agree(e.present)
}

// goingOn is the entry of a partition whose records are about to be sent.
func (e *ends) goingOn(p saved) entry {
	next := entry{bookmark: p.bookmark, Offset: p.committed, Rules: e.present.after(p.rules), descent: e.descent}
	if p.History == e.basis.History {
		next.Lineage = cmp.Or(e.descent.Lineage, p.descent.Lineage)
	}
	if next.basis = e.basis; p.Rule != next.Rule && e.sameRule(p) {
		next.Follows = &p.Rule
	}
	return next
}

// check fails if the source may not go on.
func (e *ends) check(partitions map[int32]saved) error {
	numbers := slices.Sorted(maps.Keys(partitions))
	some := func(is func(saved) bool) int {
		return slices.IndexFunc(numbers, func(number int32) bool { return is(partitions[number]) })
	}
	// A restore comes first, since the advice for the others would pass over what it has lost.
	if some(func(p saved) bool { return p.History != e.basis.History }) >= 0 {
		return fmt.Errorf("the cluster has been restored, recovered by force or replaced, and may lack records before the committed offsets; "+
			"to send them again, run: keelhaul-connect resume FILE %s oldest (or the time at which the backup began)", e.Name)
	} else if some(func(p saved) bool { return !e.sameRule(p) }) >= 0 {
		return fmt.Errorf("records now get their actors or their ids in another way, so one that is read again would count twice; "+
			"change that back, or run: keelhaul-connect resume FILE %s committed", e.Name)
	} else if i := some(func(p saved) bool { return p.committed < p.first || p.committed > p.end }); i >= 0 {
		return e.errGone(numbers[i])
	}
	return nil
}

func (e *ends) errGone(partition int32) error {
	return fmt.Errorf("partition %d of %s no longer has the next record, so some may have been dropped unread; "+
		"to go on with those that it has, run: keelhaul-connect resume FILE %s committed", partition, e.Topic, e.Name)
}

// begin checks where the source stands, and gives the ledger the partitions that it lacks.
func (e *ends) begin(ctx context.Context) error {
	partitions, err := e.openLedger(ctx)
	if err := cmp.Or(err, e.check(partitions)); err != nil {
		return err
	}
	entries, replays := map[int32]entry{}, map[int32]int64{}
	e.began = map[int32]int64{}
	for number, p := range partitions {
		if p.Replay > 0 {
			replays[number] = p.Replay
		}
		e.began[number] = p.Began
		if first := p.Trail[0]; first.second() == 0 { // its rule has never changed
			e.began[number] = first.offset()
		}
		if !p.inLedger {
			entries[number] = e.goingOn(p)
		}
	}
	if e.old, err = e.readOldLetters(ctx, replays); err != nil {
		return err
	}
	return e.writeLedger(ctx, e.kafka, entries)
}

// leftClean has the last member to leave answer for all partitions. One that a rebalance had given to nobody has no owner to do that.
func (e ends) leftClean() (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	if e.kafka, err = e.brokers.Client(); err != nil { // the run's own is closed
		return err
	}
	defer e.kafka.Close()
	groups, err := kadm.NewClient(e.kafka).DescribeGroups(ctx, e.Name.Group())
	if err != nil || len(groups[e.Name.Group()].Members) > 0 {
		return err
	}
	partitions, err := e.partitions(ctx)
	for number, p := range partitions {
		if !p.stopped || p.unsent > p.committed {
			return fmt.Errorf("records of partition %d may be applied beyond its committed offset, as after a stop during a rebalance", number)
		}
	}
	return err
}
