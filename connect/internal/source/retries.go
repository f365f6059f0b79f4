package source

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A refusal's letter is put back under a new id, and tells the cluster which id it retries. The cluster applies that
// event once, however it comes back. So it does no harm to put back a letter whose event has been applied.

// refusedID is the first id of the refused event that a record retries, or empty. An id is one only for its actor.
func (m *mapping) refusedID(r *kgo.Record, message client.Message) string {
	id := says(r, "refused-id")
	switch {
	case m.isAnothersLetter(r):
		return ""
	case id != "" && says(r, "refused-key") != message.Key:
		return ""
	case id == "" && isRetryOf(message.ID, m.own(says(r, "first-id"))): // a letter of an earlier release
		return m.own(says(r, "first-id"))
	case id == "" && says(r, "code") == string(client.CodeRefused): // likewise
		id = says(r, "id")
		if m.takesIDFromRecord(message.Name) && !m.old.refusals[subject{message.Key, id, says(r, "first-id"), says(r, "code")}] {
			return "" // its key may have been mended, and this actor may have that id for another event
		}
	}
	if id != "" && says(r, "read-by") != string(m.Name) { // it is a letter of another topic
		id = m.own(id)
	}
	if id == message.ID {
		return ""
	}
	return id
}

// isRetryOf reports whether a letter has got its id by refusals of the first. No operator has put one back more often than this looks.
func isRetryOf(id, first string) bool {
	const mostRetries = 100
	if !strings.HasPrefix(id, api.RetryPrefix) {
		return false
	}
	for range mostRetries {
		if first = api.RetryID(first); first == id {
			return true
		}
	}
	return false
}

// checkRetry fails if the cluster might apply a message beside the event that it retries. The partition then waits at it.
func (c *consumer) checkRetry(m client.Message) error {
	if m.Retries == "" || c.keelhaul.KnowsRetries() {
		return nil
	}
	return fmt.Errorf("a record that was refused counts once only from cluster version %d on; finish the cluster's upgrade", api.RetriesVersion)
}

// oldLetters is what a source that has been resumed, or takes ids from its records, needs to know of the letters that have no keelhaul-refused-id.
// Earlier releases passed over those letters' records in a replay. So a cluster may have such an event, and not its first id.
type oldLetters struct {
	replays map[int32]int64 // see [bookmark.Replay]

	refusals map[subject]bool // only these say of which actor a letter's id was
	refused  map[messageID]bool
	unnamed  map[offsetIn]bool // the refusals whose letters name no source
	rejected map[offsetIn]bool // the records that have a letter for being invalid
}

type offsetIn struct {
	partition int32
	offset    int64
}

func (e *ends) readOldLetters(ctx context.Context, replays map[int32]int64) (oldLetters, error) {
	if len(replays) == 0 && !slices.ContainsFunc(e.Message.All(), e.takesIDFromRecord) {
		return oldLetters{}, nil
	}
	old := oldLetters{replays, map[subject]bool{}, map[messageID]bool{}, map[offsetIn]bool{}, map[offsetIn]bool{}}
	return old, e.ownLetters(ctx, func(letter *kgo.Record) {
		at := offsetOf(letter)
		switch s := e.subjectOf(letter); {
		case s.code == string(client.CodeInvalid) && isRetryOf(s.id, e.own(s.firstID)):
			old.rejected[at] = true
		case s != s.refused() || says(letter, "refused-id") != "":
		case says(letter, "read-by") == "":
			old.unnamed[at] = true
		default:
			old.refusals[s], old.refused[messageID{s.key, s.id}] = true, true
		}
	})
}

func (o oldLetters) isReplayed(r *kgo.Record) bool { return r.Offset < o.replays[r.Partition] }

// wasSent reports, of a record that [mapping.lacksRetryID], whether 5002eb52 has sent it under its place. Any later release gave it a letter.
func (o oldLetters) wasSent(r *kgo.Record) bool {
	return o.isReplayed(r) && !o.rejected[offsetIn{r.Partition, r.Offset}]
}

// judgeOldRefusal has the cluster look for the retries of a message that an old letter shows as refused. If those had
// ids from their records, nothing leads to them, and only the operator knows.
func (m *mapping) judgeOldRefusal(r *kgo.Record, message *client.Message) *api.Error {
	switch {
	case m.old.isReplayed(r) && m.old.unnamed[offsetIn{r.Partition, r.Offset}]:
		return errMayBeRefused
	case len(m.old.replays) == 0 || !m.old.refused[messageID{message.Key, message.ID}]:
		return nil
	case m.takesIDFromRecord(message.Name):
		return errMayBeRefused
	case message.Retries == "":
		message.Retries = message.ID
	}
	return nil
}
