package source

import (
	"cmp"
	"context"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
)

// Whether a refused event has been applied is the cluster's to know: a letter only says which event it is of (retries.go).
// The dead-letter topic is read for the records that are not to be sent again (failures.go), and to keep two sources from answering each other's letters for ever.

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

// hasHadOriginal reports whether a record is another source's letter for one that this source has read, or that it does not name.
// The operator may have given it another id or key, so no receipt would show the repeat. If the original failed here, it has a letter of its own.
func (e *ends) hasHadOriginal(r *kgo.Record) bool {
	if !e.isAnothersLetter(r) {
		return false
	}
	at, isPlace := e.parsePlace(firstID(r))
	return firstID(r) == "" || isPlace && at.offset >= e.began[at.partition]
}
