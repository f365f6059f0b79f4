package api

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// HeaderOutline has the hash of the outline of a reader's own type, in hex. The answer then has the outlines of its [Writers].
const HeaderOutline = "Keelhaul-Outline"

// Writers gathers the outlines of the types in which hosts have shown the values of one answer. It is nil if the reader has not asked.
type Writers struct {
	reader uint64

	mu       sync.Mutex
	outlines []string
}

// WritersFor is for a request with this header.
func WritersFor(h http.Header) *Writers {
	if text := h.Get(HeaderOutline); text != "" {
		if reader, err := strconv.ParseUint(text, 16, 64); err == nil {
			return &Writers{reader: reader}
		}
	}
	return nil
}

// Reader is the hash that the reader has given, or 0.
func (w *Writers) Reader() uint64 {
	if w == nil {
		return 0
	}
	return w.reader
}

// Add takes what came with a host's values. That is nothing if its outline is the reader's, or its runtime is from before cluster version 12.
func (w *Writers) Add(outline []byte) {
	if w == nil {
		return
	} else if len(outline) == 0 {
		outline = []byte("null")
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if !slices.Contains(w.outlines, string(outline)) {
		w.outlines = append(w.outlines, string(outline))
	}
}

// JSON lists the outlines, with a null for the hosts that gave none. It is empty if none gave any.
func (w *Writers) JSON() json.RawMessage {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if all := strings.Join(w.outlines, ","); all != "" && all != "null" {
		return json.RawMessage("[" + all + "]")
	}
	return nil
}

type writersKey struct{}

// WithWriters returns a context whose reads add to w.
func WithWriters(ctx context.Context, w *Writers) context.Context {
	return context.WithValue(ctx, writersKey{}, w)
}

// WritersOf is the inverse of [WithWriters].
func WritersOf(ctx context.Context) *Writers {
	w, _ := ctx.Value(writersKey{}).(*Writers)
	return w
}
