// Package worker runs an application's code in child processes that keep nothing between turns.
//
// It carries lines of text, and knows only whose they are. Package actor writes and reads them.
// docs/internals/worker-protocol.md says what is in them.
//
//	protocol.go  frames, and the hello with which a worker begins
//	steps.go     a frame of steps, its queries and its answers
//	manifest.go  the types that the hello declares
//	process.go   a worker as a process of this machine
//	pin.go       which runs the code that the node started with
//	pool.go      which worker gets which steps
//	member.go    one frame's trip, and what follows when a worker exits, hangs or leaks
//	burst.go     and when many do
//	calls.go     the worker that runs providers
//	suspects.go  and the search for a call that ends it
//	direct.go    a worker without a pool, for a program's own tests
package worker

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Protocol is the version that a hello must state.
const Protocol = 2

// Kind is the first byte of a frame, after its length.
type Kind byte

// The kinds of frame.
const (
	KindHello  Kind = 'H' // the worker's first
	KindSteps  Kind = 'S' // a number and a line for each step, and back the same for the first few
	KindRead   Kind = 'R' // a label and a step's query, and back that label and the result
	KindCall   Kind = 'C' // a call's number and its request, and back that number and the result
	KindCancel Kind = 'X' // a call's number
	KindWorld  Kind = 'W' // a test's command, and back its result
)

// maxFrame is far more than the largest turn.
const maxFrame = 64 << 20

const frameHead = 5

// Conn is either end of a worker's pipes. One goroutine may read while another writes.
type Conn struct {
	from *bufio.Reader
	to   io.Writer
	out  []byte
	// frames counts those of steps that it has sent.
	frames uint32
}

// NewConn starts nothing.
func NewConn(pipes io.ReadWriter) *Conn {
	return &Conn{from: bufio.NewReaderSize(pipes, 64<<10), to: pipes}
}

// Send writes one frame, made of some parts.
func (c *Conn) Send(kind Kind, parts ...[]byte) error {
	frame := append(c.out[:0], 0, 0, 0, 0, byte(kind))
	for _, part := range parts {
		frame = append(frame, part...)
	}
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHead))
	if cap(frame) <= 2*frameBytes {
		c.out = frame
	}
	_, err := c.to.Write(frame)
	return err
}

// Receive returns a frame's content in memory of its own.
func (c *Conn) Receive() (Kind, []byte, error) {
	var head [frameHead]byte
	if _, err := io.ReadFull(c.from, head[:]); err != nil {
		return 0, nil, err
	}
	size := binary.LittleEndian.Uint32(head[:])
	if size > maxFrame {
		return 0, nil, errGarbled
	}
	content := make([]byte, size)
	_, err := io.ReadFull(c.from, content)
	return Kind(head[4]), content, err
}

var errGarbled = errors.New("it wrote something else than Keelhaul's protocol to descriptor 4")

// Hello is what a worker says of itself.
type Hello struct {
	Protocol int `json:"protocol"`
	// PID is that of the process whose memory counts, which the command may have started in its turn.
	PID int `json:"pid"`
	// Code is a digest of all its code. It is the same for all the workers of a node.
	Code uint64 `json:"code"`
	// Pin is how later workers come to load the same: see [Pinned].
	Pin Variable `json:"pin"`
	// Manifest is a [Manifest]. It is the same, byte for byte, for all the workers of a node.
	Manifest json.RawMessage `json:"manifest"`
}

// Build tells one release from another. A default may differ where the code does not.
func (h Hello) Build() uint64 {
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(bytes.Clone(h.Manifest), h.Code))
}

// ParseHello reads a worker's first frame.
func ParseHello(kind Kind, content []byte) (h Hello, _ error) {
	if kind != KindHello || json.Unmarshal(content, &h) != nil {
		return h, errGarbled
	} else if h.Protocol != Protocol {
		return h, fmt.Errorf("its library speaks protocol %d, and this node %d: install both from one release",
			h.Protocol, Protocol)
	}
	return h, nil
}

// Request is some steps that a worker takes in order. Only the first is sure to be taken.
type Request struct {
	// Lines has each step, and a newline after it. Actors says whose each is.
	Lines  []byte
	Actors []ident.Actor
	// Read answers the first step's queries, unless it is nil. The step may be taken more than once.
	Read func(query []byte) []byte
	// Redate, unless nil, is called each time that a worker is given the request, and must not wait. If its steps' time
	// is out of date, it returns the first n lines with the present one, and otherwise nil.
	Redate func(n int) []byte
}

// Runner is a [Pool] or a [Direct].
type Runner interface {
	// Run returns the answers to the first few steps: at least one, unless it fails.
	// The error is an [*app.Raised], or wraps [app.ErrNoWorker].
	Run(Request) ([][]byte, error)
	// Apart reports whether an actor has lately held up or ended a worker. No other's then go with its own.
	Apart(ident.Actor) bool
	// Call makes one attempt at a call. The error wraps [app.ErrNoWorker] if no provider has been given it.
	Call(ctx context.Context, request []byte) ([]byte, error)
}

// cutLines takes up to n lines, without their newlines.
func cutLines(text []byte, n int) (lines [][]byte, rest []byte) {
	lines = make([][]byte, 0, n)
	for len(lines) < n {
		line, after, found := bytes.Cut(text, []byte{'\n'})
		if !found {
			break
		}
		lines, text = append(lines, line), after
	}
	return lines, text
}

// cutNumber takes the number with which a frame's content begins.
func cutNumber(content []byte) (number uint32, rest []byte, ok bool) {
	if len(content) < 4 {
		return 0, nil, false
	}
	return binary.LittleEndian.Uint32(content), content[4:], true
}

func numberBytes(number uint32) []byte { return binary.LittleEndian.AppendUint32(nil, number) }
