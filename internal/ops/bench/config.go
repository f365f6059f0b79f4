// Package bench puts the Parcelwise load on a running cluster, measures how it
// copes, and checks that every answer was right.
//
// A run owns its actors: their keys are fresh, and where several machines make
// the load each has a part of them to itself. So the run knows what every reply,
// read and final total must be (ledger.go), and a figure is never reported
// without that check beside it.
//
// At a fixed rate, latency counts from the moment an event was meant to leave.
// A cluster that stalls therefore cannot hide it by slowing the load down.
//
// The package knows Parcelwise only by its names and JSON, like any outsider.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// How keys are drawn.
const (
	Zipf    = "zipf" // the key of rank r is drawn in proportion to r^-0.99
	Uniform = "uniform"
	Hot     = "hot" // one key for each part
)

// How events travel.
const (
	ViaClient   = "client"   // the Go client, which batches and keeps order
	ViaHTTP     = "http"     // one request an event, to each given node in turn
	ViaBatch    = "batch"    // the same, with up to a hundred events a request
	ViaBalancer = "balancer" // one request an event, to a random node, even one that has just failed
)

// Workload is what the parts of one run must agree on.
type Workload struct {
	// Run is part of every key and id. It must not have been used before.
	Run   string `json:"run"`
	Parts int    `json:"parts"`

	// Rate is new events a second, over all parts. Zero saturates the cluster.
	Rate int `json:"rate"`
	// RiseFrom, unless zero, is the rate of the warm-up. It rises evenly to Rate during the first Rise of the measured time.
	RiseFrom int           `json:"rise_from,omitempty"`
	Rise     time.Duration `json:"rise_ns,omitempty"`
	// Window is the most operations that each part has unanswered.
	Window   int           `json:"window"`
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`
	Via      string        `json:"via"`
	Mix      Mix           `json:"mix"`
	// Connections is the most plain HTTP requests that each part has under way. Each node has an equal share.
	Connections int `json:"connections,omitempty"`
	// HangUp has plain HTTP callers send no Keelhaul-Timeout-Ms, and close the connection when their time is up.
	HangUp bool `json:"hang_up,omitempty"`
	// Chained has each event by plain HTTP name the one before it at its shipment, in Keelhaul-After.
	Chained bool `json:"chained,omitempty"`
	// Flood is for a rate that the cluster cannot take. What finds the window full is
	// not sent, and what is unanswered at the end is given up, so that the load ends sharply.
	Flood bool `json:"flood,omitempty"`
	// NoRetry gives each of a flood's plain HTTP requests one attempt.
	NoRetry bool `json:"no_retry,omitempty"`
	// EveryFee looks up when each fee was charged, for [Second.Charges].
	EveryFee bool `json:"every_fee,omitempty"`
	// NoteBytes pads each message.
	NoteBytes int `json:"note_bytes"`
	// MaxNoteBytes makes the padding uneven, from NoteBytes up to this. Each doubling is as likely as the next.
	MaxNoteBytes int `json:"max_note_bytes,omitempty"`
	// RandomIDs sends ids in no order, as UUIDs come. Otherwise they count up.
	RandomIDs bool `json:"random_ids,omitempty"`

	// Keys is the number of active shipments, over all parts.
	Keys         int    `json:"keys"`
	Distribution string `json:"distribution"`
	// MaxKeyRate caps the events a second of any one shipment.
	MaxKeyRate int `json:"max_key_rate,omitempty"`
	// Touch gives every active shipment one event before the run.
	Touch bool `json:"touch,omitempty"`
	// StateBytes makes that event a manifest of this size, which stays in the state. It implies Touch.
	StateBytes int `json:"state_bytes,omitempty"`
	// PastEvents gives each part's busiest shipment so many payments before the run, the next
	// half as many, and so on to the fourth. Half of the run's duplicates then repeat one of those.
	PastEvents int `json:"past_events,omitempty"`

	// Stored is the number of shipments that [Preload] has made, and ColdPercent
	// the share of events that go to one of those instead of an active one.
	Stored      int     `json:"stored,omitempty"`
	ColdPercent float64 `json:"cold_percent,omitempty"`
	// StoredEvents is how many events [Preload] gives each of them, if more than one.
	StoredEvents int `json:"-"`
}

// Mix weighs the kinds of event against each other. Duplicates and reads come on
// top, so many for every hundred events, and do not count towards the rate.
// In a mix of nothing but reads, those count as events.
type Mix struct {
	Carrier   int `json:"carrier"`
	Fee       int `json:"fee"`
	Payment   int `json:"payment"`
	Deadline  int `json:"deadline"`
	Duplicate int `json:"duplicate"`
	Read      int `json:"read"`
}

func (m Mix) events() int { return m.Carrier + m.Fee + m.Payment + m.Deadline }

func (m Mix) onlyReads() bool { return m.Read > 0 && m == Mix{Read: m.Read} }

// Default is the standard workload. Figures from different versions compare only
// for as long as it stays the same.
func Default() Workload {
	return Workload{
		Parts:        1,
		Warmup:       2 * time.Second,
		Duration:     10 * time.Second,
		Via:          ViaClient,
		Mix:          Mix{Carrier: 70, Fee: 10, Payment: 15, Deadline: 5, Duplicate: 2, Read: 2},
		NoteBytes:    100,
		Keys:         100_000,
		Distribution: Zipf,
	}
}

// Config is one machine's part in a run.
type Config struct {
	Workload
	URLs        []string
	Credentials api.Credentials
	// Dial, unless nil, opens connections in place of TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	Part int // from 1
	// Start is when the warm-up begins; as soon as possible if zero.
	Start time.Time
	// Patience is how long the cluster may go without progress, once the load has
	// ended, before what is still missing counts as wrong. The default is a minute.
	Patience time.Duration
	Progress io.Writer
	// Ledger, unless nil, gets all that was acknowledged, for [Recheck].
	Ledger io.Writer
	// Enough, when it is closed, ends a load at a fixed rate before its time.
	Enough <-chan struct{}
	// Answered, unless nil, hears of every event's answer, on any goroutine.
	Answered func(due time.Time)

	// Tests set these, to run under virtual time.
	transport http.RoundTripper
	sleep     func(time.Duration)
}

// Complete fills in what was left open, and checks the rest.
func (c *Config) Complete() error {
	if c.Parts > 1 && (c.Run == "" || c.Start.IsZero()) {
		return errors.New("the parts of a run need the same --run and --start")
	}
	c.Run = cmp.Or(c.Run, strings.ToLower(rand.Text()[:8]))
	c.Part = cmp.Or(c.Part, 1)
	c.Patience = cmp.Or(c.Patience, time.Minute)
	c.Window = cmp.Or(c.Window, c.defaultWindow())
	c.Connections = cmp.Or(c.Connections, c.Window)
	c.Touch = c.Touch || c.StateBytes > 0
	if c.Distribution == Hot {
		c.Keys = c.Parts
	}
	if c.Progress == nil {
		c.Progress = io.Discard
	}
	if c.sleep == nil {
		c.sleep = sleepPrecisely
	}

	m := c.Mix
	switch {
	case len(c.URLs) == 0:
		return errors.New("a run needs a --url")
	case c.Part < 1 || c.Part > c.Parts:
		return fmt.Errorf("there is no part %d of %d", c.Part, c.Parts)
	case len(c.Run) > 64 || strings.ContainsFunc(c.Run, func(r rune) bool { return r <= ' ' || r > '~' || r == '"' || r == '\\' }):
		return errors.New("--run must be at most 64 ASCII characters, without spaces, quotes or backslashes")
	case c.Via != ViaClient && c.Via != ViaHTTP && c.Via != ViaBatch && c.Via != ViaBalancer:
		return fmt.Errorf("--via must be %s, %s, %s or %s", ViaClient, ViaHTTP, ViaBatch, ViaBalancer)
	case c.Flood && c.Rate == 0 || c.NoRetry && !c.Flood:
		return errors.New("--flood needs a --rate, and --no-retry needs --flood")
	case (c.Rise != 0 || c.RiseFrom != 0) && (c.Flood || c.Rise <= 0 || c.Rise > c.Duration || c.RiseFrom < 1 || c.RiseFrom > c.Rate):
		return errors.New("a rising rate needs --rise-from between 1 and --rate, a --rise no longer than --duration, and no --flood")
	case c.Flood && c.EveryFee:
		return errors.New("--every-fee needs every answer, and --flood gives some up")
	case c.Via == ViaClient && (c.NoRetry || c.HangUp):
		return errors.New("--no-retry and --hang-up are for plain HTTP; give another --via")
	case c.Chained && (c.Flood || c.Via != ViaHTTP && c.Via != ViaBalancer):
		return errors.New("--chained needs --via http or balancer, and no --flood, which would break the chains")
	case c.Distribution != Zipf && c.Distribution != Uniform && c.Distribution != Hot:
		return fmt.Errorf("--distribution must be %s, %s or %s", Zipf, Uniform, Hot)
	case c.Duration <= 0 || c.Keys < c.Parts:
		return errors.New("a run needs a --duration, and --keys for every part")
	case min(c.Rate, c.Window, c.Connections, c.NoteBytes, c.MaxKeyRate, c.Stored, c.StateBytes, c.PastEvents) < 0 || min(c.Warmup, c.Patience) < 0:
		return errors.New("rates, counts and times must not be negative")
	case c.MaxNoteBytes != 0 && (c.NoteBytes == 0 || c.MaxNoteBytes < c.NoteBytes):
		return errors.New("--max-note-bytes needs --note-bytes of at least 1, and no more than itself")
	case c.StateBytes > maxStateBytes:
		return fmt.Errorf("--state-bytes can be at most %d, which is what one message carries", maxStateBytes)
	case m.events() == 0 && !m.onlyReads() || min(m.Carrier, m.Fee, m.Payment, m.Deadline, m.Duplicate, m.Read) < 0 || max(m.Duplicate, m.Read) > 100:
		return errors.New("--mix needs some kind of event, no negative weight, and duplicates and reads of at most 100")
	case c.MaxKeyRate > 0 && (c.Rate == 0 || c.MaxKeyRate*c.Keys < c.Rate):
		return errors.New("--max-key-rate needs a --rate, and enough --keys to carry it")
	case c.ColdPercent < 0 || c.ColdPercent > 100 || (c.ColdPercent > 0 && (c.Stored < c.Parts || c.Stored > math.MaxInt32)):
		return errors.New("--cold must be from 0 to 100, and needs --stored, the size of a population made by 'bench preload'")
	}
	return nil
}

func (w Workload) defaultWindow() int {
	single := w.Via == ViaHTTP || w.Via == ViaBalancer
	switch {
	case single && w.Rate == 0:
		return 256
	case single:
		return 4096 // each is a connection
	case w.Rate == 0:
		return 8192
	default:
		return 500_000 // enough to keep the rate through a failover
	}
}

func (c *Config) say(format string, args ...any) { fmt.Fprintf(c.Progress, format+"\n", args...) }
