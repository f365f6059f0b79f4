package sink

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/connect/internal/topics"
)

// A committed transaction that hangs is mended in three steps, each of which can be repeated after a kill:
//
//  1. The places at which it hangs are listed in the cursors' topic, outside any transaction.
//  2. It is aborted there. Its records stay in the log, where they can still be read as uncommitted.
//  3. They are copied, in a transaction that also marks their places as done.
//
// To commit it instead has only one try, since any failure of that transaction aborts what hung, and nothing says where that was.
//
// Nothing fences a connector that lists a place late. So the mark has a key of its own, and stays.
// An entry looks like the cursor of an unknown part, at which earlier releases stop.

const hungInfix, doneSuffix = " hung ", " done"

// place is where a transaction begins in one partition.
type place struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	Offset    int64  `json:"offset"`
}

func placeOf(p kadm.DescribedProducer) place {
	return place{p.Topic, p.Partition, p.CurrentTxnStartOffset}
}

func (p place) key(part string) string {
	return fmt.Sprintf("%s%s%s %d %d", part, hungInfix, p.Topic, p.Partition, p.Offset)
}

// hung is an entry of the list. Later releases must read it.
type hung struct {
	place
	Part     string `json:"part"`
	Producer int64  `json:"producer"`
	Epoch    int16  `json:"epoch"` // the producer's later transactions have higher ones
	Records  int    `json:"records"`
}

// hungList is what the cursors' topic says of all parts, by key.
type hungList struct {
	topicID string // an entry is void once the sink's topic has been made again
	entries map[string]hung
	done    map[string]bool
}

func newHungList(topicID string) hungList {
	return hungList{topicID, map[string]hung{}, map[string]bool{}}
}

// take reports whether a record of the cursors' topic is the list's.
func (l hungList) take(r *kgo.Record) (bool, error) {
	key, isMark := strings.CutSuffix(string(r.Key), doneSuffix)
	text, isEntry := strings.CutPrefix(string(r.Value), l.topicID+" ")
	switch {
	case !strings.Contains(key, hungInfix):
		return false, nil
	case isMark:
		l.done[key] = string(r.Value) == l.mark()
	case isEntry:
		var entry hung
		if err := json.Unmarshal([]byte(text), &entry); err != nil {
			return true, fmt.Errorf("reading the entry %q in %s: %w", key, r.Topic, err)
		}
		l.entries[key] = entry
	default:
		delete(l.entries, key)
	}
	return true, nil
}

func (l hungList) mark() string { return "in " + l.topicID }

// strike returns the records that take an entry off the list for good.
func (l hungList) strike(cursorsTopic, key string) []*kgo.Record {
	return []*kgo.Record{
		{Topic: cursorsTopic, Key: []byte(key)},
		{Topic: cursorsTopic, Key: []byte(key + doneSuffix), Value: []byte(l.mark())},
	}
}

func (l hungList) hasAll(part string, open []kadm.DescribedProducer) bool {
	return !slices.ContainsFunc(open, func(p kadm.DescribedProducer) bool {
		_, listed := l.entries[placeOf(p).key(part)]
		return !listed
	})
}

// next returns the entries that a part must copy in its next transaction. A copy may hang too, with the marks that it
// has written. So the latest entry for the cursors' topic goes first, and alone: it may show that others are done.
func (l hungList) next(part, cursorsTopic string) []hung {
	var all, cursors []hung
	for key, entry := range l.entries {
		if entry.Part != part || l.done[key] {
			continue
		}
		all = append(all, entry)
		if entry.Topic == cursorsTopic {
			cursors = append(cursors, entry)
		}
	}
	if len(cursors) > 0 {
		return []hung{slices.MaxFunc(cursors, func(a, b hung) int { return cmp.Compare(a.Offset, b.Offset) })}
	}
	return all
}

// hungRecords are copies of those of some entries, ready to be written.
type hungRecords map[place][]*kgo.Record

// readHung takes at most one entry for each partition.
func (t *topic) readHung(ctx context.Context, entries []hung) (hungRecords, error) {
	found := hungRecords{}
	for _, name := range []string{t.name, t.cursorsTopic} {
		wanted, from := map[int32]hung{}, map[int32]int64{}
		for _, entry := range entries {
			if entry.Topic == name {
				wanted[entry.Partition], from[entry.Partition] = entry, entry.Offset
			}
		}
		if len(wanted) == 0 {
			continue
		}
		err := topics.ReadUncommitted(ctx, t.settings, name, from, func(r *kgo.Record) {
			if entry := wanted[r.Partition]; r.ProducerID == entry.Producer && r.ProducerEpoch <= entry.Epoch {
				again := &kgo.Record{Topic: name, Partition: r.Partition, Key: r.Key, Value: r.Value, Headers: r.Headers}
				found[entry.place] = append(found[entry.place], again)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// listHanging is the first step. It returns the records, since compaction may take them as soon as they are aborted.
func (t *topic) listHanging(ctx context.Context, d decision) (hungRecords, error) {
	var entries []hung
	for _, p := range t.hanging {
		entries = append(entries, hung{place: placeOf(p), Part: t.part, Producer: d.Producer, Epoch: d.Epoch})
	}
	found, err := t.readHung(ctx, entries)
	if err != nil {
		return nil, err
	}
	var list []*kgo.Record
	for _, entry := range entries {
		entry.Records = len(found[entry.place])
		text, _ := json.Marshal(entry)
		value := t.shape.ID.String() + " " + string(text)
		list = append(list, &kgo.Record{Topic: t.cursorsTopic, Key: []byte(entry.key(t.part)), Value: []byte(value)})
	}
	writing, cancel := t.writing(ctx)
	defer cancel()
	if err := t.kafka.ProduceSync(writing, list...).FirstErr(); err != nil {
		return nil, fmt.Errorf("writing to the topic %s: %w", t.cursorsTopic, err)
	}
	d.Mending = "" // the list now says what must not be lost
	return found, t.note(ctx, d)
}

// rewrite is the last step. It is given those records that have been read already.
func (t *topic) rewrite(ctx context.Context, known hungRecords) error {
	for {
		entries := t.listed.next(t.part, t.cursorsTopic)
		if len(entries) == 0 {
			return nil
		}
		found, err := known, error(nil)
		if slices.ContainsFunc(entries, func(entry hung) bool { return len(known[entry.place]) != entry.Records }) {
			found, err = t.readHung(ctx, entries)
		}
		if err != nil {
			return err
		}
		var records []*kgo.Record
		for _, entry := range entries {
			if len(found[entry.place]) != entry.Records {
				return nil // the topic has dropped some, and [topic.prepare] fails
			}
			records = append(records, found[entry.place]...)
			records = append(records, t.listed.strike(t.cursorsTopic, entry.key(t.part))...)
		}
		if err := t.commit(ctx, records); err != nil {
			return err
		} else if err := t.readCursors(ctx); err != nil {
			return err
		}
	}
}
