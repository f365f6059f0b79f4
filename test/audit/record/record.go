// Package record is the form of an audit's evidence: what clients asked and were
// told, and what was done to the cluster meanwhile. A record is a file of events,
// one JSON document a line, so that jq can follow up any finding.
package record

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"sync"
	"time"
)

// Time is in Unix microseconds. The recorder and all nodes share one clock.
type Time int64

const (
	Millisecond Time = 1000
	Second           = 1000 * Millisecond
)

// Now reads the clock.
func Now() Time { return Time(time.Now().UnixMicro()) }

// Ms rounds down, as a node does when it stamps a turn.
func (t Time) Ms() int64 { return int64(t / Millisecond) }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// Kind says what an event is, and so which of its fields are set.
type Kind string

const (
	// What clients saw.
	Send    Kind = "send"    // one attempt over HTTP, or one call of a Library
	Read    Kind = "read"    // an actor's State at Position
	Page    Kind = "page"    // Turns, asked for from Position
	Shelf   Kind = "shelf"   // a collection's Items that come After a key, as of Position
	Watch   Kind = "watch"   // the Turns of one stream
	Listing Kind = "listing" // the Names of all shipments, page by page
	Probe   Kind = "probe"   // the time that it took to get one message settled
	Trial   Kind = "trial"   // a request that tests a token, and the Status that it should get, in Want
	Journal Kind = "journal" // an actor's whole history, once all is quiet
	Total   Kind = "total"   // an actor's last State, where its history has expired
	Debit   Kind = "debit"   // a request as the payment provider got it; Status is the decision, if it made one

	// What an operator saw and did.
	Status    Kind = "status"    // /readyz and the View of one node
	Whole     Kind = "whole"     // the wait until every node was ready and saw nothing amiss
	Placement Kind = "placement" // an actor's Shard, and the Names of its replicas
	Parked    Kind = "parked"    // all that was Stuck, from a listing that reached every shard
	Refusals  Kind = "refusals"  // likewise, of /v1/refused
	Unpark    Kind = "unpark"    // one attempt to retry or skip the letter with this Serial
	Cure      Kind = "cure"      // from the first step to the last of freeing the letter with this Serial
	Deploy    Kind = "deploy"    // a node began to run this Release
	Backup    Kind = "backup"    // the run of the command
	Restore   Kind = "restore"   // the run of the command that succeeded
	Recovery  Kind = "recovery"  // the run of the command, and the Loss that it mended
	Death     Kind = "death"     // the message with this Serial ended a node's process
	Resident  Kind = "resident"  // the most Bytes that a node's process has had in memory, and its Limit
	Case      Kind = "case"      // a single observation for some Check, which holds if Got is Want

	// The run itself.
	Begin   Kind = "begin" // with the Setup
	Outage  Kind = "fault" // a Fault that was in force all the way from Start to End
	Flood   Kind = "flood" // the time for which the Heavy caller offered too much
	Strain  Kind = "strain"
	Rebirth Kind = "rebirth" // the cluster is gone, and later events are of the one restored from its backup
	Finish  Kind = "finish"
)

// Two statuses that are not HTTP's.
const (
	NoAnswer   = 0  // the outcome is unknown
	NotApplied = -1 // a library gave its word that the message will never be applied
)

// The two callers in a flood, each with its own token.
const (
	Heavy = "heavy"
	Light = "light"
)

// Event is something that happened between two times.
type Event struct {
	Kind  Kind `json:"kind"`
	Start Time `json:"start"`
	End   Time `json:"end"`
	// Connected is when a request had its TLS connection. It helps to tell who was late, and excuses nobody.
	Connected Time `json:"connected,omitempty"`

	// The request.
	Node      string `json:"node,omitempty"`
	Library   string `json:"library,omitempty"`
	Caller    string `json:"caller,omitempty"`
	Actor     string `json:"actor,omitempty"` // type/key
	ID        string `json:"id,omitempty"`
	After     string `json:"after,omitempty"`
	Message   string `json:"message,omitempty"`
	Body      JSON   `json:"body,omitempty"`
	Serial    int64  `json:"serial,omitempty"` // of a library's sends: the order in which it took them
	Limit     int    `json:"limit,omitempty"`
	TimeoutMs int64  `json:"timeout_ms,omitempty"`

	Answer
	RetryAfter string   `json:"retry_after,omitempty"`
	Bytes      int      `json:"bytes,omitempty"`
	Names      []string `json:"names,omitempty"`
	Stuck      []Stuck  `json:"stuck,omitempty"`
	View       *View    `json:"view,omitempty"`

	Check string `json:"check,omitempty"`
	Want  string `json:"want,omitempty"`
	Got   string `json:"got,omitempty"`

	Setup   *Setup   `json:"setup,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Loss    *Loss    `json:"loss,omitempty"`
	Release *Release `json:"release,omitempty"`
	Delays  *Delays  `json:"delays,omitempty"`
}

// Setup is what the checks must know of a cluster.
type Setup struct {
	Replicas  int               `json:"replicas,omitempty"`
	Retention Time              `json:"retention,omitempty"` // if it is short enough to pass during the run
	Repairs   bool              `json:"repairs,omitempty"`   // whether replicas are rebuilt within one fault
	Domains   map[string]string `json:"domains,omitempty"`   // each node's machine or zone
	Standing  []string          `json:"standing,omitempty"`  // shipments that have state throughout every listing
}

// Fault is something done to the cluster. It took from Began to its event's Start to set up.
type Fault struct {
	Name  string   `json:"name"`
	Began Time     `json:"began"`
	Down  []string `json:"down,omitempty"` // killed or paused
	Cut   []string `json:"cut,omitempty"`  // in a minority
	// Blocks means that the documents allow work to wait. If Stranded is not nil,
	// only those actors may keep their clients waiting.
	Blocks   bool     `json:"blocks,omitempty"`
	Stranded []string `json:"stranded,omitzero"`
}

// Loss is the loss of most of some shards' disks.
type Loss struct {
	Laggard string   `json:"laggard"` // a surviving replica's node
	Lagging Time     `json:"lagging"` // when its cut began to be set up
	Cut     Time     `json:"cut"`     // when that was in force
	At      Time     `json:"at"`
	Nodes   []string `json:"nodes"`
	Shards  []int    `json:"shards"` // those that the plan listed
}

// Release is what a node runs.
type Release struct {
	Program int `json:"program"`
}

// Delays are signs that the machine was starved. They explain a finding, and excuse none.
type Delays struct {
	WakeMs     int64 `json:"wake_ms"`      // how late the recorder woke
	SyncMs     int64 `json:"sync_ms"`      // how long it took to sync a byte
	RunQueueMs int64 `json:"run_queue_ms"` // the most that one node's threads together waited for a processor
}

// Writer appends to a record. It is safe for concurrent use.
type Writer struct {
	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer
}

// Create starts a record.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, buffer: bufio.NewWriterSize(file, 1<<20)}, nil
}

// Add appends an event. One without an End ends now, and one without a Start took
// no time. Close reports any failure to write.
func (w *Writer) Add(e Event) {
	if e.End == 0 {
		e.End = Now()
	}
	if e.Start == 0 {
		e.Start = e.End
	}
	line := Text(e) + "\n"
	w.mu.Lock()
	defer w.mu.Unlock()
	w.buffer.WriteString(line)
}

// Close ends the record. Later events are dropped.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := w.buffer.Flush(); err != nil {
		return err
	}
	return w.file.Close()
}

// Load reads a whole record.
func Load(path string) ([]*Event, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var events []*Event
	for lines := json.NewDecoder(file); lines.More(); {
		e := new(Event)
		if err := lines.Decode(e); err != nil {
			return nil, fmt.Errorf("%s, line %d: %w", path, len(events)+1, err)
		}
		events = append(events, e)
	}
	return events, nil
}
