package source

import (
	"cmp"
	"context"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
)

// A refusal's letter may be put back under a new id, and so each such letter can count once. The dead-letter
// topic is the record of which a source has written. It is read so that no message gets a second chance to count.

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

// ownLetters gives those of this source. Sources may share both topics, and a letter of 79a1140c does not name its own.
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
	ids      map[int64]string // by offset
	subjects map[subject]bool // of all partitions
}

// refusedBefore finds the refusals for those partitions that are to be read again.
func (e *ends) refusedBefore(ctx context.Context, entries map[int32]entry) (map[int32]refusals, error) {
	all, subjects := map[int32]refusals{}, map[subject]bool{}
	for number, entry := range entries {
		if entry.Offset < entry.Replay {
			all[number] = refusals{map[int64]string{}, subjects}
		}
	}
	if len(all) == 0 {
		return nil, nil
	}
	return all, e.ownLetters(ctx, func(letter *kgo.Record) {
		if says(letter, "code") != string(client.CodeRefused) {
			return
		}
		subjects[e.subjectOf(letter)] = true
		partition, _ := strconv.ParseInt(says(letter, "partition"), 10, 32)
		offset, _ := strconv.ParseInt(says(letter, "offset"), 10, 64)
		if entry := entries[int32(partition)]; entry.Offset <= offset && offset < entry.Replay {
			all[int32(partition)].ids[offset] = says(letter, "id")
		}
	})
}

// passesOver reports whether a record's message is among the refusals. Another source's letter may have none at its own offset.
func (m *mapping) passesOver(refused refusals, r *kgo.Record, message client.Message) bool {
	return refused.ids[r.Offset] == message.ID ||
		m.isAnothersLetter(r) && refused.subjects[subject{key: message.Key, id: message.ID, firstID: firstID(r)}.refused()]
}
