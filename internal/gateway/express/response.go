package express

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// maxHeld is the most of a body of declared length that waits for its handler to
// return. More is written at once, while the handler still accounts for its memory.
const maxHeld = 1 << 10

// renewals is how often a busy connection's deadline is moved, within the time that it allows.
const renewals = 256

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// response is the [http.ResponseWriter] for all the requests of one connection.
// A small answer leaves in one write.
type response struct {
	conn     net.Conn
	closing  *atomic.Bool
	patience time.Duration // for a client to take an answer and send its next request

	renewed time.Time // when the connection's deadlines were last set by patience; zero if they have been set otherwise since
	date    []byte    // the Date field, as of second
	second  int64

	// For one request.
	header   http.Header
	status   int
	held     []byte
	deadline time.Time // the handler's, for writing
	begun    bool      // the head has left
	chunked  bool      // it left before the body's length was known
	failed   bool

	receiving bool // the request has a [longBody], so the deadline for reading is the handler's
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *response) Write(p []byte) (int, error) {
	if !w.begun && (len(w.held)+len(p) <= maxHeld || w.header["Content-Length"] == nil) {
		w.held = append(w.held, p...)
		return len(p), nil
	}
	if !w.begun {
		w.begin()
	}
	if w.failed {
		return 0, net.ErrClosed
	}
	if w.chunked {
		w.held = appendChunk(w.held, p)
		if len(w.held) > maxHeld {
			w.Flush()
		}
		return len(p), nil
	}
	n, err := w.conn.Write(p)
	w.failed = err != nil
	return n, err
}

// SetWriteDeadline is for [http.ResponseController].
func (w *response) SetWriteDeadline(t time.Time) error {
	if w.deadline = t; w.begun {
		return w.conn.SetWriteDeadline(t)
	}
	return nil
}

// SetReadDeadline is too. It has nothing to do when the request has come whole.
func (w *response) SetReadDeadline(t time.Time) error {
	if w.receiving {
		return w.conn.SetReadDeadline(t)
	}
	return nil
}

// EnableFullDuplex is too. An answer never waits for its request's body here.
func (w *response) EnableFullDuplex() error { return nil }

// Flush sends what there is. If the body's length is not declared, the rest then goes in chunks.
func (w *response) Flush() {
	if !w.begun && w.header["Content-Length"] == nil {
		w.chunked, w.held = true, appendChunk(nil, w.held)
		w.begin()
	} else if !w.begun {
		w.begin()
	} else if w.chunked && !w.failed && len(w.held) > 0 {
		_, err := w.conn.Write(w.held)
		w.failed = err != nil
	}
	if w.chunked {
		w.held = w.held[:0]
	}
}

// appendChunk adds nothing for an empty one, which would end the body.
func appendChunk(b, chunk []byte) []byte {
	if len(chunk) == 0 {
		return b
	}
	return append(append(fmt.Appendf(b, "%x\r\n", len(chunk)), chunk...), "\r\n"...)
}

// begin sends the head, and what there is of the body.
func (w *response) begin() {
	now := time.Now()
	if now.Unix() != w.second {
		w.second, w.date = now.Unix(), now.UTC().AppendFormat(w.date[:0], "Date: "+http.TimeFormat+"\r\n")
	}
	b := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(b)
	b.Reset()
	status := cmp.Or(w.status, http.StatusOK)
	b.WriteString("HTTP/1.1 ")
	b.Write(strconv.AppendInt(b.AvailableBuffer(), int64(status), 10))
	b.WriteByte(' ')
	b.WriteString(http.StatusText(status))
	b.WriteString("\r\n")
	if w.closing.Load() {
		w.header.Set("Connection", "close")
	}
	writeFields(b, w.header)
	b.Write(w.date)
	if w.chunked {
		b.WriteString("Transfer-Encoding: chunked\r\n")
	} else if w.header["Content-Length"] == nil {
		b.WriteString("Content-Length: ")
		b.Write(strconv.AppendInt(b.AvailableBuffer(), int64(len(w.held)), 10))
		b.WriteString("\r\n")
	}
	b.WriteString("\r\n")
	b.Write(w.held)

	if w.receiving {
		_ = w.conn.SetWriteDeadline(now.Add(w.patience))
	} else if now.Sub(w.renewed) >= w.patience/renewals {
		w.renew(now)
	}
	if !w.deadline.IsZero() {
		_ = w.conn.SetWriteDeadline(w.deadline)
	}
	_, err := w.conn.Write(b.Bytes())
	w.begun, w.failed = true, err != nil
}

func (w *response) renew(now time.Time) {
	w.renewed = now
	_ = w.conn.SetDeadline(now.Add(w.patience + w.patience/renewals))
}

// writeFields is [http.Header.Write] for names that are valid, in no order.
func writeFields(b *bytes.Buffer, header http.Header) {
	for name, values := range header {
		for _, value := range values {
			if !inValue.all(value) {
				_ = http.Header{name: {value}}.Write(b) // which makes it safe; a buffer does not fail
				continue
			}
			b.WriteString(name)
			b.WriteString(": ")
			b.WriteString(value)
			b.WriteString("\r\n")
		}
	}
}

// finish completes the answer, and reports whether another request may follow.
func (w *response) finish() bool {
	if !w.begun {
		w.begin()
	} else if w.chunked {
		w.held = append(w.held, "0\r\n\r\n"...)
		w.Flush()
	}
	again := !w.failed && w.header["Connection"] == nil
	clear(w.header)
	if w.held = w.held[:0]; cap(w.held) > 2*maxHeld {
		w.held = nil
	}
	if !w.deadline.IsZero() {
		w.renewed = time.Time{}
	}
	if w.receiving {
		w.receiving = false
		w.renew(time.Now())
	}
	w.status, w.deadline, w.begun, w.chunked = 0, time.Time{}, false, false
	return again
}
