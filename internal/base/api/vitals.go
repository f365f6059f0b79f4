package api

import (
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Vitals is the answer to GET /v1/cluster/vitals: one node's view of the cluster,
// with what every node that it could reach says of itself.
type Vitals struct {
	TimeMs  int64   `json:"time_ms"`
	Cluster Cluster `json:"cluster"`
	// Types has each actor type, with the names of its collections.
	Types map[string][]string `json:"types"`
	// Reports is by node name, and lacks the nodes that did not answer.
	Reports  map[string]*Report `json:"reports"`
	Shards   []ShardVitals      `json:"shards"` // in order of Start
	Load     Load               `json:"load"`   // of all reports together
	Findings []Finding          `json:"findings"`
	// Handlers has those that have run, of all reports together, by name.
	Handlers []Handler `json:"handlers,omitempty"`
}

// Report is what a node says of itself.
type Report struct {
	Version string `json:"version"`
	Build   string `json:"build"`             // the version, and the start of a digest of the executable
	Keys    string `json:"keys,omitempty"`    // their fingerprint; empty if it is insecure
	Waiting string `json:"waiting,omitempty"` // why it takes no sends
	// ParksCalls says that it parks calls in doubt, also in a cluster that it holds at version 12. That release's own nodes do not.
	ParksCalls bool `json:"parks_calls,omitempty"`
	// AwaitsVouch is as in [Standing].
	AwaitsVouch string `json:"awaits_vouch,omitempty"`
	// ClockMs is the least by which its clock is ahead of the asking node's.
	ClockMs int64    `json:"clock_ms"`
	Hosting []Hosted `json:"hosting"`
	// Stalled lists the shards that have work on this node and commit nothing. 0 is the directory.
	Stalled []ident.Shard `json:"stalled,omitempty"`

	// Undialled lists the nodes that it cannot dial, and reaches by another path.
	Undialled []string `json:"undialled,omitempty"`

	Actors      int64 `json:"actors"` // in memory and not packed
	Parked      int64 `json:"parked"`
	StuckRoutes int64 `json:"stuck_routes"`
	Divergences int64 `json:"divergences"`
	MemoryBytes int64 `json:"memory_bytes"`
	DiskUsed    int64 `json:"disk_used_bytes"`
	DiskFree    int64 `json:"disk_free_bytes"`
	DiskSize    int64 `json:"disk_size_bytes"`
	DiskNeeded  int64 `json:"disk_needed_bytes,omitempty"` // with less free, turns may be held back
	// The stores that it has set aside: those that may hold what no other disk does, and the rest.
	SetAsideKept       int `json:"set_aside_kept,omitempty"`
	SetAsideSuperseded int `json:"set_aside_superseded,omitempty"`

	Sweep    SweepReport `json:"sweep,omitzero"`
	Expiries Expiries    `json:"expiries,omitzero"`
	// Archive is set while the cluster is being archived.
	Archive *ArchiveReport `json:"archive,omitempty"`
	// Standby is set while it follows another's archive.
	Standby *StandbyReport `json:"standby,omitempty"`

	// Unreadable is what it hosts and its build cannot read. Suspects says that by the record of schemas
	// there may be such values, and Surveying that it is still looking for them.
	Unreadable []Unreadable `json:"unreadable,omitempty"`
	Suspects   bool         `json:"suspects,omitempty"`
	Surveying  bool         `json:"surveying,omitempty"`

	Overload *Overload `json:"overload,omitempty"`
	Crashes  []Crash   `json:"crashes,omitempty"` // of the last hour
	// RepairWait comes from the directory's leader.
	RepairWait *RepairWait `json:"repair_wait,omitempty"`
	// FailingCalls are those of the shards that it hosts.
	FailingCalls *FailingCalls `json:"failing_calls,omitempty"`
	// TimersLateS is the most by which a timer has just run late, in seconds.
	TimersLateS int64 `json:"timers_late_s,omitempty"`
	// MailBacklogs lists the kinds of mail that wait in this node's outboxes, the longest first.
	MailBacklogs []MailBacklog `json:"mail_backlogs,omitempty"`
	// MailHolds lists the recovered shards that this node hosts, and whose mail waits.
	MailHolds []MailHold `json:"mail_holds,omitempty"`

	Load Load `json:"load"`
}

// Overload is why a node refuses work or keeps it waiting, and what is in its admission queue.
type Overload struct {
	ShortOf []string `json:"short_of"` // processors, memory, disks or compaction

	Requests   int `json:"requests"`
	Promised   int `json:"promised"` // mail and timers, of which more may wait on the disks
	Background int `json:"background"`
	// Tokens are those with the most requests waiting, the first with the most.
	Tokens []string `json:"tokens,omitempty"`
}

func (o *Overload) String() string {
	text := fmt.Sprintf("short of %s; waiting: %d requests, %d tasks of mail and timers, %d in the background",
		strings.ReplaceAll(strings.Join(o.ShortOf, " and "), "compaction", "time for compaction"), o.Requests, o.Promised, o.Background)
	if len(o.Tokens) > 0 {
		text += "; most are from the token " + strings.Join(o.Tokens, ", then ")
	}
	return text
}

// MailBacklog is a kind of mail of which more is sent than its receivers take.
type MailBacklog struct {
	Type    string `json:"type"`    // of the receivers
	Message string `json:"message"` // empty for the answers to questions
	Chained bool   `json:"chained"` // it is sent by the handlers of mail and timers, and not for clients
	ForMs   int64  `json:"for_ms"`  // how long some has waited, without a break
}

// Crash is a piece of the application that has crashed a worker.
type Crash struct {
	Code   string `json:"code"`
	Actor  string `json:"actor"` // of the latest
	Reason string `json:"reason"`
}

// Hosted is a shard that a node runs.
type Hosted struct {
	Shard ident.Shard `json:"shard"`
	Token ident.Token `json:"token"`
}

// Load is what happened between two looks, in amounts a second. The first look
// in a while has nothing to compare with, and is not Measured.
type Load struct {
	Measured bool `json:"measured"`

	Sends        float64 `json:"sends"`
	Unserved     float64 `json:"unserved"` // sends answered unavailable or minority
	Shed         float64 `json:"shed"`     // sends answered overloaded
	Turns        float64 `json:"turns"`
	Failures     float64 `json:"handler_failures"`
	FailedCalls  float64 `json:"failed_calls"`
	CopiedBytes  float64 `json:"copied_bytes"` // for new and lagging replicas
	Cores        float64 `json:"cores"`
	SendDuration Spread  `json:"send_duration"` // of requests with one send or a batch
	SyncDuration Spread  `json:"sync_duration"`

	Hot []HotActor `json:"hot,omitempty"` // the busiest first
}

// Spread sums up a histogram of durations. It is zero if nothing was timed.
type Spread struct {
	P50Ms float64 `json:"p50_ms"`
	P99Ms float64 `json:"p99_ms"`
}

// HotActor is an actor and the least number of turns that it takes a second.
type HotActor struct {
	Actor string  `json:"actor"`
	Node  string  `json:"node"`
	Turns float64 `json:"turns"`
}

// ShardVitals is a shard's row of the table. Unlike in [Routes], its Host is no
// hint: it is the node that reports the highest token, and empty if none does.
type ShardVitals struct {
	Route
	Token     ident.Token `json:"token,omitempty"`
	Target    []string    `json:"target,omitempty"` // the replicas that it is moving to
	Splitting bool        `json:"splitting,omitempty"`
}

// Severity ranks findings.
type Severity string

// The severities, worst first.
const (
	Critical Severity = "critical" // work is refused, or data is in danger
	Warning  Severity = "warning"  // the cluster works, and needs attention
	Note     Severity = "note"
)

// Finding is something that is wrong, and what to do about it.
type Finding struct {
	Check    string   `json:"check"`
	Severity Severity `json:"severity"`
	Problem  string   `json:"problem"`
	Advice   string   `json:"advice"`
	Nodes    []string `json:"nodes,omitempty"`
}

// Expiries are the ends of what an operator has put in a node's keys folder, and must renew.
type Expiries struct {
	CertificateMs   int64    `json:"certificate_ms,omitempty"`   // the end of api.crt, if the node has one
	CertificateSoon bool     `json:"certificate_soon,omitempty"` // that is near, or past
	Tokens          []string `json:"tokens,omitempty"`           // the names of those that end within 14 days
	AnySite         bool     `json:"any_site,omitempty"`         // the cluster's keys are an earlier release's, which are for any host
}
