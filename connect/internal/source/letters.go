package source

import (
	"cmp"
	"context"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
)

// A refusal's letter may be put back under its [retryID]. Only the refusal then keeps the first id from counting too,
// and a restore may lose that. So the dead-letter topic is read, as the record of what a source has refused.
// It also keeps two sources from answering each other's letters for ever.

// subject is the message that a dead letter is about, and its failure.
type subject struct{ key, id, firstID, code string }

func says(letter *kgo.Record, name string) string { return topics.Header(letter, headerPrefix+name) }

func (m *mapping) subjectOf(letter *kgo.Record) subject {
	message, _ := m.message(letter)
	return subject{message.Key, says(letter, "id"), says(letter, "first-id"), says(letter, "code")}
}

func (s subject) refused() subject {
	s.code = string(client.CodeRefused)
	return s
}

// ownLetters gives those of this source, and those that name none. Sources may share both topics.
func (e *ends) ownLetters(ctx context.Context, each func(*kgo.Record)) error {
	return topics.ReadAll(ctx, e.brokers, string(e.DeadLetters), func(letter *kgo.Record) {
		if says(letter, "topic") == string(e.Topic) && cmp.Or(says(letter, "read-by"), string(e.Name)) == string(e.Name) {
			each(letter)
		}
	})
}

// newLetters makes the letters of some rejections. Another source's letter gets none if this source has one of its own for that message.
func (e *ends) newLetters(ctx context.Context, dead []rejection) (letters []*kgo.Record, err error) {
	originals, written := map[string]bool{}, map[subject]bool{}
	for _, r := range dead {
		if e.isAnothersLetter(r.Record) {
			originals[firstID(r.Record)] = true
		}
	}
	if len(originals) > 0 {
		err := e.ownLetters(ctx, func(letter *kgo.Record) {
			if originals[says(letter, "first-id")] {
				written[e.subjectOf(letter)] = true
			}
		})
		if err != nil {
			return nil, err
		}
	}
	for _, r := range dead {
		letter := e.deadLetter(r.Record, r.problem)
		s := e.subjectOf(letter)
		if !e.isAnothersLetter(r.Record) || !written[s] && !written[s.refused()] {
			letters, written[s] = append(letters, letter), true
		}
	}
	return letters, nil
}

// refusals are what the replay of a partition passes over. Their letters may have been put back under
// new ids, and then only the refusal, which a restore may have lost, kept the two from both counting.
type refusals struct {
	letters  map[int64][]subject // of any code, by offset
	subjects map[subject]bool    // of all partitions
	spent    map[messageID]bool  // likewise
	unnamed  map[int64]bool      // the offsets of the refusals whose letters name no source
}

// refusedBefore finds the refusals for those partitions that are to be read again.
func (e *ends) refusedBefore(ctx context.Context, entries map[int32]entry) (map[int32]refusals, error) {
	all, subjects, spent := map[int32]refusals{}, map[subject]bool{}, map[messageID]bool{}
	for number, entry := range entries {
		if entry.Offset < entry.Replay {
			all[number] = refusals{map[int64][]subject{}, subjects, spent, map[int64]bool{}}
		}
	}
	if len(all) == 0 {
		return nil, nil
	}
	return all, e.ownLetters(ctx, func(letter *kgo.Record) {
		s := e.subjectOf(letter)
		partition, _ := strconv.ParseInt(says(letter, "partition"), 10, 32)
		offset, _ := strconv.ParseInt(says(letter, "offset"), 10, 64)
		entry, replay := entries[int32(partition)], all[int32(partition)]
		isReplayed := entry.Offset <= offset && offset < entry.Replay
		if says(letter, "read-by") == "" {
			if isReplayed && s == s.refused() {
				replay.unnamed[offset] = true
			}
			return
		}
		if s == s.refused() {
			subjects[s], spent[messageID{s.key, s.id}] = true, true
		}
		if isReplayed {
			replay.letters[offset] = append(replay.letters[offset], s)
		}
	})
}

// passesOver reports whether a record's message is among the refusals. It may have been refused only when its letter was put back.
// A later copy that has no letter is left to [consumer.repeatsARefusal].
func (m *mapping) passesOver(refused refusals, r *kgo.Record, message client.Message) bool {
	if len(refused.subjects) == 0 {
		return false
	}
	for _, s := range refused.letters[r.Offset] {
		if s.id == message.ID && (s == s.refused() || refused.spent[messageID{message.Key, message.ID}]) {
			return true
		}
	}
	// The original's own letter is the first that the topic drops.
	return refused.subjects[subject{key: message.Key, id: message.ID, firstID: m.place(r)}.refused()]
}

// repeatsARefusal reports whether a record is a letter for a message that this source has refused, which the cluster may not know after a restore.
// The dead letters are read once, when the first such record comes: a restore ends the run, so the cluster has all later refusals.
func (c *consumer) repeatsARefusal(ctx context.Context, r *kgo.Record, message client.Message) (bool, error) {
	if !c.replayed || !c.isAnothersLetter(r) && idInHeaders(r) == "" {
		return false, nil
	} else if c.refused == nil {
		refused := map[messageID]bool{}
		err := c.ownLetters(ctx, func(letter *kgo.Record) {
			if s := c.subjectOf(letter); s == s.refused() {
				refused[messageID{s.key, s.id}] = true
			}
		})
		if err != nil {
			return false, err
		}
		c.refused = refused
	}
	return c.refused[messageID{message.Key, message.ID}], nil
}

// span is some offsets, without the last.
type span struct{ from, to int64 }

// repeatsAnOldRecord reports whether a record is another source's letter whose id may not show the repeat.
// Either it does not say its original's id, or this source took that under an earlier rule.
func (e *ends) repeatsAnOldRecord(r *kgo.Record) bool {
	return e.isAnothersLetter(r) && (firstID(r) == "" || e.liesIn(e.oldRules, firstID(r)))
}
