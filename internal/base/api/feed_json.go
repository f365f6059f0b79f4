package api

import (
	"bytes"
	"cmp"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// A host encodes every turn for each reader of the feed. By reflection, that was most of what a reader cost it.

// AppendJSON appends JSON that means the same as [Encode] would give.
func (a *FeedActor) AppendJSON(to []byte) ([]byte, error) {
	w := recordWriter{out: to}
	w.actor(a)
	return append(w.out, '}'), w.err
}

// AppendJSON appends JSON that means the same as [Encode] would give.
func (t *FeedTurn) AppendJSON(to []byte) ([]byte, error) {
	w := recordWriter{out: to}
	w.actor(&t.FeedActor)
	w.number(`,"position":`, uint64(t.Position))
	w.number(`,"token":`, uint64(t.Token))
	w.text(`,"node":`, t.Node)
	w.out = strconv.AppendInt(append(w.out, `,"time_ms":`...), t.TimeMs, 10)
	w.text(`,"message":`, t.Message)
	w.value(`,"body":`, t.Body)
	w.text(`,"outcome":`, string(t.Outcome))
	w.optional(`,"reason":`, t.Reason)
	w.optional(`,"id":`, t.ID)
	w.optional(`,"from":`, t.From)
	w.optional(`,"timer":`, t.Timer)
	w.optional(`,"sent_by":`, t.SentBy)
	w.optional(`,"exchange":`, t.Exchange)
	if t.Result != nil {
		result, err := Encode(t.Result)
		w.err = cmp.Or(w.err, err)
		w.value(`,"result":`, result)
	}
	w.flag(`,"erased":true`, t.Erased)
	w.flag(`,"erases":true`, t.Erases)
	w.optional(`,"build":`, t.Build)
	if t.RedoOf != 0 {
		w.number(`,"redo_of":`, uint64(t.RedoOf))
	}
	return append(w.out, '}'), w.err
}

// recordWriter keeps its first error.
type recordWriter struct {
	out []byte
	err error
}

func (w *recordWriter) actor(a *FeedActor) {
	w.text(`{"type":`, a.Type)
	w.text(`,"key":`, a.Key)
	if len(a.State) > 0 {
		w.value(`,"state":`, a.State)
	}
	if a.StatePosition != 0 {
		w.number(`,"state_position":`, uint64(a.StatePosition))
	}
	if a.StateVersion != 0 {
		w.number(`,"state_version":`, uint64(a.StateVersion))
	}
	w.optional(`,"state_form":`, a.StateForm)
	w.flag(`,"ended":true`, a.Ended)
}

func (w *recordWriter) number(name string, n uint64) {
	w.out = strconv.AppendUint(append(w.out, name...), n, 10)
}

func (w *recordWriter) text(name, text string) {
	w.out, _ = jsontext.AppendQuote(append(w.out, name...), text) // which replaces what is not UTF-8
}

func (w *recordWriter) optional(name, text string) {
	if text != "" {
		w.text(name, text)
	}
}

func (w *recordWriter) flag(member string, set bool) {
	if set {
		w.out = append(w.out, member...)
	}
}

const (
	largeValue = 1 << 20
	// restOfRecord is room for what usually follows a large value, which then need not be copied again.
	restOfRecord = 4 << 10
)

var asStored = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true), jsontext.PreserveRawStrings(true)}

func (w *recordWriter) value(name string, value []byte) {
	if value == nil {
		value = []byte("null")
	}
	// To format a value takes a second buffer of its size, so a large one stays as it is, if that is one line.
	if len(value) >= largeValue && !bytes.ContainsAny(value, "\r\n") && jsontext.Value(value).IsValid(asStored...) {
		if size := len(w.out) + len(value) + restOfRecord; size > cap(w.out) {
			w.out = append(make([]byte, 0, size), w.out...)
		}
		w.out = append(append(w.out, name...), value...)
		return
	}
	var err error
	w.out, err = jsontext.AppendFormat(append(w.out, name...), value, asStored...)
	w.err = cmp.Or(w.err, err)
}
