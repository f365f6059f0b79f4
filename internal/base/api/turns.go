package api

import (
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// RedoVersion is the cluster version from which turns record their builds, and can be searched and redone.
const RedoVersion = 13

// GuardedRedoVersion is the first in which every host keeps a redo from destroying later turns. An earlier one takes [Redo.Anyway] for granted.
const GuardedRedoVersion = 14

// ErrUnguardedRedo refuses a redo without [Redo.Anyway] below [GuardedRedoVersion].
var ErrUnguardedRedo = Errorf(CodeConflict, "before cluster version %d a redo may erase an actor's later turns unasked, "+
	"so upgrade every node and drop --cluster-version, or list it in --anyway", GuardedRedoVersion)

// TurnFilter chooses turns. A field that is zero takes all.
type TurnFilter struct {
	Build   string  `json:"build,omitempty"`
	Message string  `json:"message,omitempty"`
	Outcome Outcome `json:"outcome,omitempty"`
	SinceMs int64   `json:"since_ms,omitempty"`
	UntilMs int64   `json:"until_ms,omitempty"` // which it leaves out
}

var buildID = regexp.MustCompile(`^[0-9a-f]{8}$`)

// Checked returns the filter with its build as turns have it. That may be given with the version, as a node's status has it.
func (f TurnFilter) Checked() (TurnFilter, error) {
	given := f.Build
	f.Build = strings.ToLower(given[strings.LastIndexByte(given, '/')+1:])
	switch {
	case given != "" && !buildID.MatchString(f.Build):
		return f, Errorf(CodeInvalid, "a build is eight hexadecimal digits, as a turn or `keelhaul status` has them, not %.40q", given)
	case !slices.Contains([]Outcome{"", Applied, Refused, Skipped}, f.Outcome):
		return f, Errorf(CodeInvalid, "an outcome is applied, refused or skipped, not %.40q", f.Outcome)
	case f.UntilMs != 0 && f.UntilMs <= f.SinceMs:
		return f, Errorf(CodeInvalid, `"until" must be later than "since"`)
	}
	return f, nil
}

// Takes reports whether a turn is chosen.
func (f TurnFilter) Takes(t *Turn) bool {
	return (f.Build == "" || t.Build == f.Build) && (f.Message == "" || t.Message == f.Message) &&
		(f.Outcome == "" || t.Outcome == f.Outcome) && t.TimeMs >= f.SinceMs && (f.UntilMs == 0 || t.TimeMs < f.UntilMs)
}

// TurnSearch is the query of GET /v1/turns, less its place.
type TurnSearch struct {
	Type string `json:"type"`
	TurnFilter
	// Redos adds every turn that is a redo, whatever the filter says.
	Redos bool `json:"redos,omitempty"`
}

// Query is the search as a URL has it.
func (s TurnSearch) Query(after string) url.Values {
	return url.Values{
		"type": {s.Type}, "build": {s.Build}, "message": {s.Message}, "outcome": {string(s.Outcome)},
		"since_ms": {strconv.FormatInt(s.SinceMs, 10)}, "until_ms": {strconv.FormatInt(s.UntilMs, 10)},
		"redos": {strconv.FormatBool(s.Redos)}, "after": {after},
	}
}

// FoundTurn is a turn and its actor, as the feed has them.
type FoundTurn struct {
	Type string `json:"type"`
	Key  string `json:"key"`
	Turn
	// NoRedo says why a refused turn cannot be redone. It is empty if it can.
	NoRedo string `json:"no_redo,omitempty"`
	// Unlinked marks a client's message that no receipt may link to its event's other ids: a refusal from before
	// cluster version 14, or an applied one that names no event that it retries.
	Unlinked bool `json:"unlinked,omitempty"`
}

// FoundTurns is a page of GET /v1/turns. It may be empty without being the last. Each actor's turns come in order.
type FoundTurns struct {
	Turns []FoundTurn `json:"turns"`
	// Next is the "after" of the next page. It is empty on the last.
	Next string `json:"next,omitempty"`
}

// Redo is the body of POST /v1/redo. It names a refused turn. After a restore another may have its position, but not its token too.
type Redo struct {
	Actor    string         `json:"actor"` // type/key
	Position ident.Position `json:"position"`
	Token    ident.Token    `json:"token"`
	// Anyway is the operator's word that the redo may erase or end the actor in spite of its later turns, or bring it back.
	Anyway bool `json:"anyway,omitempty"`
}

// Redone answers it with the turn that has applied the message. Duplicate says that an earlier request took that turn.
type Redone struct {
	Position  ident.Position `json:"position"`
	Token     ident.Token    `json:"token"`
	Duplicate bool           `json:"duplicate"`
}
