package source

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/cluster"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/topics"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// mapping turns records into messages. A record must become the same message whoever reads it, and whenever.
type mapping struct {
	*config.Source
	topicID  string
	declared map[string]api.Webhook // by message
	old      oldLetters
}

func topicIDText(id [16]byte) string { return base64.RawURLEncoding.EncodeToString(id[:]) }

// declarations asks the cluster where each message has its id and key. It fails for one that the cluster lacks.
func declarations(ctx context.Context, session *cluster.Session, s *config.Source) (map[string]api.Webhook, error) {
	all := map[string]api.Webhook{}
	for _, name := range s.Message.All() {
		var declared api.Webhook
		if err := session.Get(ctx, api.WebhookPath(s.Type, name), func(answer []byte) error { return json.Unmarshal(answer, &declared) }); err != nil {
			return nil, err
		}
		all[name] = declared
	}
	return all, nil
}

// checkOwnIDs fails if the file asks for own ids that a message cannot have. A node takes no other id than the one
// that a message declares, so another source could give the same.
func (m *mapping) checkOwnIDs() error {
	for _, name := range m.Message.All() {
		if place := m.declared[name].IDFrom; place != "" && m.IDs == config.OwnIDs {
			return fmt.Errorf(`the message %s has IDFrom(%q), so this source cannot give it ids of its own; `+
				`give "ids: shared" if no other source leads a record to the same actor under that id`, name, place)
		}
	}
	return nil
}

// message is what a record says. One that has no id of its own gets its place for one.
func (m *mapping) message(r *kgo.Record) (message client.Message, bad *api.Error) {
	if namesNoSource(r) {
		return message, errNamesNoSource
	} else if len(r.Value) == 0 {
		return message, api.Errorf(api.CodeInvalid, "the record has no value")
	} else if message.Body, bad = api.Unwrap(r.Value); bad != nil {
		return message, bad
	}
	kind, bad := selected(m.Message.Kind(), "message", r, message.Body)
	if message.Type, message.Name = m.Type, m.Message.For(kind); bad != nil {
		return message, bad
	} else if message.Name == "" {
		return message, api.Errorf(api.CodeUnknownMessage, "%.100q is not among the names of the source's messages", kind)
	} else if message.Key, bad = selected(m.Key, "key", r, message.Body); bad != nil {
		return message, bad
	} else if message.ID, bad = selected(m.ID, "id", r, message.Body); bad != nil {
		return message, bad
	} else if bad = m.declared[message.Name].Fill(message.Body, &message.Key, &message.ID); bad != nil {
		return message, bad
	}
	if message.Key == "" {
		message.Key = string(r.Key)
	}
	if message.ID == "" && m.lacksRetryID(r) {
		message.Retries = m.own(says(r, "first-id"))
		if m.old.wasSent(r) {
			message.ID = m.own(m.place(r))
			return message, nil
		}
		message.ID = api.RetryID(message.Retries)
		return message, errLacksRetryID
	} else if message.ID == "" {
		message.ID = m.carriedID(r)
	} else {
		message.ID = m.own(message.ID)
	}
	if message.ID == "" {
		message.ID = m.own(m.place(r))
	}
	message.Retries = m.refusedID(r, message)
	return message, m.judgeOldRefusal(r, &message)
}

func (m *mapping) takesIDFromRecord(message string) bool {
	return m.ID.IsSet() || m.declared[message].IDFrom != ""
}

// own is what this source makes of an id that every source of the topic can find for a record.
func (m *mapping) own(id string) string {
	if m.IDs != config.OwnIDs {
		return id
	}
	digest := sha256.Sum256([]byte(m.Name)) // since a name may be longer than an id
	suffix := "/" + base64.RawURLEncoding.EncodeToString(digest[:6])
	if len(id)+len(suffix) > api.MaxIDBytes && api.ValidID(id) {
		digest = sha256.Sum256([]byte(id))
		id = "long/" + base64.RawURLEncoding.EncodeToString(digest[:])
	}
	return id + suffix
}

// carriedID is the id that a dead letter has when it is put back, if it has one.
func (m *mapping) carriedID(r *kgo.Record) string {
	if m.isAnothersLetter(r) {
		return m.own(firstID(r))
	}
	id := idInHeaders(r)
	if id == "" || says(r, "read-by") == string(m.Name) {
		return id
	}
	return m.own(id) // it is a letter of another topic
}

// idInHeaders is a letter's id, or the one for its retry if the operator has left that out.
func idInHeaders(r *kgo.Record) string { return cmp.Or(says(r, "id"), says(r, "retry-id")) }

// lacksRetryID reports whether a record is a refusal's letter, as 5002eb52 wrote them, that was put back without its id.
// Under its place each copy would count, and under any other id so would one that release has read. So it gets a new letter,
// unless it is that release's own record which is sent again.
func (m *mapping) lacksRetryID(r *kgo.Record) bool {
	return says(r, "code") == string(client.CodeRefused) && says(r, "first-id") != "" && m.carriedID(r) == ""
}

// isPutBack reports whether a record is a dead letter of the topic that it is in.
func isPutBack(r *kgo.Record) bool { return says(r, "topic") == r.Topic }

// namesNoSource reports whether a record is a letter, as 79a1140c wrote them, that may be for any source of its topic.
func namesNoSource(r *kgo.Record) bool { return isPutBack(r) && says(r, "read-by") == "" }

// isAnothersLetter reports whether a record was put back for another source of the topic.
// For this one it repeats the original.
func (m *mapping) isAnothersLetter(r *kgo.Record) bool {
	return isPutBack(r) && !namesNoSource(r) && says(r, "read-by") != string(m.Name)
}

// firstID is, for a dead letter that is back in its topic, the id that the original had in sources which go by the place.
func firstID(r *kgo.Record) string {
	if !isPutBack(r) {
		return ""
	}
	return says(r, "first-id")
}

// place names a record for good. It has the topic's id, since a topic that is made again counts from 0 under
// the same name, and the record's time, since a broker that loses the end of a log gives its offsets out again.
func (m *mapping) place(r *kgo.Record) string {
	id := append(make([]byte, 0, 80), m.topicID...)
	id = strconv.AppendInt(append(id, '/'), int64(r.Partition), 10)
	id = strconv.AppendInt(append(id, '/'), r.Offset, 10)
	return string(strconv.AppendInt(append(id, '/'), r.Timestamp.UnixMilli(), 36))
}

// parsePlace reads an id that is the [mapping.place] of a record of this topic.
func (m *mapping) parsePlace(id string) (at offsetIn, ok bool) {
	_, err := fmt.Sscanf(id, m.topicID+"/%d/%d/", &at.partition, &at.offset)
	return at, err == nil
}

// selected is empty only if the selector is not set.
func selected(s config.Selector, what string, r *kgo.Record, body []byte) (string, *api.Error) {
	if !s.IsSet() {
		return "", nil
	} else if s.Header != "" {
		if text := topics.Header(r, s.Header); text != "" {
			return text, nil
		}
		return "", api.Errorf(api.CodeInvalid, "the record has no header %s to take its %s from", s.Header, what)
	}
	text, err := api.TextAt(body, string(s.Field))
	if err != nil {
		return "", api.Errorf(api.CodeInvalid, "cannot take the %s from %s: %.200v", what, s.Field, err)
	} else if text == "" {
		return "", api.Errorf(api.CodeInvalid, "the record has nothing at %s to take its %s from", s.Field, what)
	}
	return text, nil
}
