package record

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
)

// These types are written from docs/http-api.md, and not taken from the product,
// so that a field which is renamed there goes missing here.

// Answer has the fields of every answer about an actor.
type Answer struct {
	Status    int    `json:"status,omitempty"`
	Code      string `json:"code,omitempty"`
	Detail    string `json:"detail,omitempty"`
	Position  int64  `json:"position,omitempty"`
	Token     int64  `json:"token,omitempty"`
	Duplicate bool   `json:"duplicate,omitempty"`
	Reply     Reply  `json:"reply,omitzero"`
	State     *State `json:"state,omitempty"`
	Turns     []Turn `json:"turns,omitzero"`
	Items     []Item `json:"items,omitempty"`
	Length    int    `json:"length,omitempty"`
	Next      string `json:"next,omitempty"`
	Shard     int    `json:"shard,omitempty"`
}

// OK reports a 200.
func (a *Answer) OK() bool { return a.Status == http.StatusOK }

// Settled reports whether the answer shows a turn, applied or refused.
func (a *Answer) Settled() bool { return a.OK() || a.Status == http.StatusUnprocessableEntity }

// Doubtful reports whether the request may have had its effect all the same.
func (a *Answer) Doubtful() bool {
	return a.Status == NoAnswer || a.Status == http.StatusServiceUnavailable
}

// Reply has the fields of every handler's reply.
type Reply struct {
	Events int64  `json:"events,omitempty"`
	Was    int64  `json:"was,omitempty"`
	Len    int    `json:"len,omitempty"`
	Next   string `json:"next,omitempty"`
	Cargo  Digest `json:"cargo,omitempty"`
}

// State has the fields of every actor's state.
type State struct {
	// A shipment's.
	Events         int64  `json:"events,omitempty"`
	Status         string `json:"status,omitempty"`
	Fees           int64  `json:"fees,omitempty"`
	FeesCents      int64  `json:"fees_cents,omitempty"`
	PaidCents      int64  `json:"paid_cents,omitempty"`
	DeadlinesFired int64  `json:"deadlines_fired,omitempty"`
	// An account's.
	Charges      int64 `json:"charges,omitempty"`
	ChargedCents int64 `json:"charged_cents,omitempty"`
	SettledCents int64 `json:"settled_cents,omitempty"`
	// A locker's and a tally's. Release 2 of a tally calls its Turns Total.
	Turns int64 `json:"turns,omitempty"`
	Heard int64 `json:"heard,omitempty"`
	Total int64 `json:"total,omitempty"`
	// A crate's.
	Cargo Digest `json:"cargo,omitempty"`
}

// Body has the fields of every message.
type Body struct {
	// Parcelwise's.
	Code     string `json:"code,omitempty"`
	Account  string `json:"account,omitempty"`
	Shipment string `json:"shipment,omitempty"`
	Name     string `json:"name,omitempty"`
	Cents    int64  `json:"cents,omitempty"`
	Number   int64  `json:"number,omitempty"`
	DueMs    int64  `json:"due_ms,omitempty"`
	// Depot's, which explains them.
	Key       string `json:"key,omitempty"`
	Value     int64  `json:"value,omitempty"`
	Serial    int64  `json:"serial,omitempty"`
	To        string `json:"to,omitempty"`
	By        string `json:"by,omitempty"`
	TimeoutMs int64  `json:"timeout_ms,omitempty"`
	EveryMs   int64  `json:"every_ms,omitempty"`
	Then      string `json:"then,omitempty"`
	Spurn     bool   `json:"spurn,omitempty"`
	Fragile   bool   `json:"fragile,omitempty"`
	Fatal     string `json:"fatal,omitempty"`
	Size      int    `json:"size,omitempty"`
	Rant      int    `json:"rant,omitempty"`
	// Digest is that of the cargo which the sender means a crate to have. The crate ignores it.
	Digest Digest `json:"digest,omitempty"`
}

// Digest stands in a record for bytes that are too many to keep.
type Digest string

// DigestOf begins with a character that base64 lacks.
func DigestOf(content []byte) Digest {
	return Digest(fmt.Sprintf("#%d:%08x", len(content), crc32.ChecksumIEEE(content)))
}

// UnmarshalText takes a digest from a record, or makes one of the base64 in an answer.
func (d *Digest) UnmarshalText(text []byte) error {
	if bytes.HasPrefix(text, []byte("#")) {
		*d = Digest(text)
		return nil
	}
	content, err := base64.StdEncoding.AppendDecode(nil, text)
	*d = DigestOf(content)
	return err
}

// Turn is one entry of a history.
type Turn struct {
	Position int64  `json:"position"`
	Token    int64  `json:"token"`
	Node     string `json:"node"`
	TimeMs   int64  `json:"time_ms"`
	Message  string `json:"message"`
	Body     JSON   `json:"body"`
	Outcome  string `json:"outcome"`
	Reason   string `json:"reason,omitempty"`
	ID       string `json:"id,omitempty"`
	From     string `json:"from,omitempty"`
	Timer    string `json:"timer,omitempty"`
	Exchange string `json:"exchange,omitempty"`
	Result   Result `json:"result,omitzero"`
}

// Time is TimeMs as a Time.
func (t *Turn) Time() Time { return Time(t.TimeMs) * Millisecond }

// Result is what a sequel was given.
type Result struct {
	Outcome string `json:"outcome"`
	Reply   JSON   `json:"reply,omitempty"`
}

// Item is an entry of a collection.
type Item struct {
	Key   string `json:"key"`
	Value int64  `json:"value"`
}

// Stuck is a message that is parked, or was refused with no sender to tell.
type Stuck struct {
	Actor    string `json:"actor"`
	ID       string `json:"id,omitempty"`
	From     string `json:"from,omitempty"`
	Position int64  `json:"position,omitempty"`
	Doubt    string `json:"doubt,omitempty"`
}

// View is one node's view of the cluster.
type View struct {
	InMajority bool     `json:"in_majority"`
	Version    int      `json:"version"`
	Nodes      []Member `json:"nodes"`
	Shards     struct {
		Total           int `json:"total"`
		Unavailable     int `json:"unavailable"`
		UnderReplicated int `json:"under_replicated"`
	} `json:"shards"`
}

// Member is a node in a View.
type Member struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	Behind   bool   `json:"behind,omitempty"`
	Shed     int    `json:"shed,omitempty"`
	Replicas int    `json:"replicas,omitempty"`
}

// JSON is a document in one spelling, so that == compares meanings. It leaves out
// an object's "note", which is only ballast.
type JSON string

// Canonical respells a document.
func Canonical(document []byte) JSON {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(document))
	decoder.UseNumber()
	if decoder.Decode(&value) != nil {
		value = string(document)
	}
	if object, ok := value.(map[string]any); ok {
		delete(object, "note")
	}
	return JSON(Text(value))
}

// Fields decodes a message. What does not fit stays zero, and so fails some check.
func (j JSON) Fields() (b Body) {
	json.Unmarshal([]byte(j), &b)
	return b
}

func (j JSON) MarshalJSON() ([]byte, error) {
	if j == "" {
		return []byte("null"), nil
	}
	return []byte(j), nil
}

func (j *JSON) UnmarshalJSON(document []byte) error {
	if *j = Canonical(document); *j == "null" {
		*j = ""
	}
	return nil
}

// Text is a value as JSON.
func Text(value any) string {
	text, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("a %T is not JSON: %v", value, err))
	}
	return string(text)
}
