package api

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// StandbyVersion is the cluster version that brought standbys.
const StandbyVersion = 13

// Standby is a cluster's setting for the archive that it follows, or has followed. It is zero in any other cluster.
type Standby struct {
	Place string `json:"place"`
	// Primary is the archived cluster, and BeganMs the time of its first record.
	Primary string `json:"primary"`
	BeganMs int64  `json:"began_ms"`
	DelayMs int64  `json:"delay_ms,omitempty"`
	// Edges has the first slice of each of the primary's shards. None of the standby's may span two of those.
	Edges []ident.Slice `json:"edges,omitempty"`
	// Promoted is the cut from which it has gone on.
	Promoted CutTimes `json:"promoted,omitzero"`
}

// Delay is how old a cut must be to be applied.
func (s Standby) Delay() time.Duration { return time.Duration(s.DelayMs) * time.Millisecond }

// Divides reports whether the primary has an edge within a range.
func (s Standby) Divides(r ident.Range) bool {
	next, _ := slices.BinarySearch(s.Edges, r.Start+1)
	return next < len(s.Edges) && s.Edges[next] < r.End
}

// CheckEdges fails unless slices are the starts of a cluster's shards.
func CheckEdges(edges []ident.Slice) error {
	rising := slices.IsSorted(edges) && len(slices.Compact(slices.Clone(edges))) == len(edges)
	if len(edges) == 0 || edges[0] != 0 || edges[len(edges)-1] >= ident.Slices || !rising {
		return Errorf(CodeInvalid, "a standby's edges must rise from 0, and stay below %d", ident.Slices)
	}
	return nil
}

// CutTimes names a cut. It has all that was acknowledged before the first, and nothing sent after the second.
type CutTimes struct {
	FromMs  int64 `json:"from_ms"`
	UntilMs int64 `json:"until_ms"`
}

// Mirror is what a standby's table takes from a cut of its primary.
type Mirror struct {
	Origin Origin        `json:"origin"`
	Edges  []ident.Slice `json:"edges"`
	// Opening is set once every shard is at the sealed cut.
	Opening *Opening `json:"opening,omitempty"`
}

// Opening lets a standby's shards have hosts.
type Opening struct {
	Cut          CutTimes    `json:"cut"`
	TokensAbove  ident.Token `json:"tokens_above"`
	ReleaseCalls bool        `json:"release_calls"`
}

// Promote asks a standby to become its primary's successor.
type Promote struct {
	// PrimaryIsDown is the operator's word that every one of the primary's nodes is stopped.
	PrimaryIsDown bool `json:"primary_is_down"`
	// AwaitPrimary does without that word. The cluster then opens once the primary has stopped, or its lease is over.
	AwaitPrimary bool `json:"await_primary,omitempty"`
	// AtMs, unless zero, chooses the last cut by that time in place of the newest.
	AtMs         int64 `json:"at_ms,omitempty"`
	ReleaseCalls bool  `json:"release_calls,omitempty"`
	// IgnoreLaterErasures opens the cut at AtMs although the archive has erasures from after it, or may have.
	IgnoreLaterErasures bool `json:"ignore_later_erasures,omitempty"`
	// NoErasureThrough is a record as far as which the caller has found none, so that the node need not look there.
	NoErasureThrough uint64 `json:"no_erasure_through,omitempty"`
	// Replaces is the id of the primary. Only a request that has it can be told to be a repeat once the cluster serves.
	Replaces string `json:"replaces,omitempty"`
}

// LaterErasuresVersion is the first cluster version at which a standby looks for those itself, and takes the two fields.
const LaterErasuresVersion = 14

// PromotionTimeout is the default for a promotion's request, which first waits for the archive to be quiet.
const PromotionTimeout = 12 * time.Second

// PromotionAwaits begins the detail of a [CodeUnavailable] whose promotion is still checking, and is to be repeated.
const PromotionAwaits = "nothing has been promoted yet; waiting for "

// StandbyState is where a standby is in its life.
type StandbyState string

// The states of a standby.
const (
	StandbyAsking     StandbyState = "asking" // it follows, but cannot be promoted until the primary has agreed to it
	StandbyFollowing  StandbyState = "following"
	StandbyPromoting  StandbyState = "promoting" // the archive is sealed, and the shards are on their way to that cut
	StandbyPromoted   StandbyState = "promoted"
	StandbySuperseded StandbyState = "superseded" // another standby has sealed the archive
)

// StandbyStatus is how a whole standby stands.
type StandbyStatus struct {
	Standby
	State          StandbyState `json:"state"`
	ClusterVersion uint32       `json:"cluster_version,omitempty"` // a node of version 13 does not say
	// NewestCut is the archive's, which a promotion would take. WrittenMs is the time of its newest record.
	NewestCut CutTimes `json:"newest_cut,omitzero"`
	WrittenMs int64    `json:"written_ms,omitempty"`
	Sealed    CutTimes `json:"sealed,omitzero"` // while it is being promoted
	// AppliedMs is the time of the oldest cut among its shards, or zero if some shard is at none.
	AppliedMs int64    `json:"applied_ms,omitempty"`
	Shards    int      `json:"shards"`
	Loading   int      `json:"loading"` // shards that have yet to reach a cut from their base
	Troubles  []string `json:"troubles,omitempty"`
}

// StandbyReport is what one node knows of the standby's shards that it leads.
type StandbyReport struct {
	Place string `json:"place"`
	// LagMs is by how much the oldest of their cuts is later than the delay and the interval explain.
	LagMs    int64    `json:"lag_ms"`
	Loading  int      `json:"loading,omitempty"`
	Troubles []string `json:"troubles,omitempty"`
}
