package archive

import (
	"math"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// Record is one step of an archive. It says what the step added, and has all that is needed to take the next.
type Record struct {
	Number   uint64 `json:"number"`             // from 1, without gaps
	Previous string `json:"previous,omitempty"` // the Digest of the record before
	// Digest is of the stored bytes. It is set once the record has been read or appended.
	Digest string `json:"-"`

	Cluster  ident.Cluster       `json:"cluster,string"`
	History  ident.History       `json:"history,string"`
	Began    time.Time           `json:"began"` // the first record's Time
	Time     time.Time           `json:"time"`
	Schedule api.ArchiveSchedule `json:"schedule"`
	Mark     string              `json:"mark"`   // that its writer saw in the place
	Origin   Object              `json:"origin"` // an [api.Origin], which seldom changes

	// Cut is the newest so far. Only if it was made by this record do the Generations describe it.
	Cut         Cut          `json:"cut,omitzero"`
	Generations []Generation `json:"generations"` // one for each shard, by its first slice
	Births      []Birth      `json:"births,omitempty"`
	Segments    []Segment    `json:"segments,omitempty"`
	// Trouble says why this record has made no cut.
	Trouble string `json:"trouble,omitempty"`

	// Followed says that the cluster has agreed to have a standby. Only then may the next record be a seal.
	Followed bool `json:"followed,omitempty"`
	// Seal is set if this record ends its cluster's part in the archive. Seals lists all such records so far.
	Seal  *Seal    `json:"seal,omitempty"`
	Seals []uint64 `json:"seals,omitempty"`
}

// MadeCut reports whether the record is that of a cut.
func (r *Record) MadeCut() bool { return r.Cut.Record == r.Number }

// Generation finds a shard's. It is nil if there is none.
func (r *Record) Generation(shard ident.Shard) *Generation {
	if i := slices.IndexFunc(r.Generations, func(g Generation) bool { return g.Shard == shard }); i >= 0 {
		return &r.Generations[i]
	}
	return nil
}

// CheckWhole fails unless the record's generations make up a cluster, and each has a base from before its cut.
func (r *Record) CheckWhole() error {
	var next ident.Slice
	for _, g := range r.Generations {
		if g.Start != next || g.End <= g.Start || g.Source == nil || g.Source.Base.Epoch >= r.Cut.Epoch {
			break
		}
		next = g.End
	}
	if next != ident.Slices || r.Generations[len(r.Generations)-1].Start >= next {
		return Damaged("record %d does not describe a whole cluster", r.Number)
	}
	return nil
}

// Edges lists the first slice of each shard.
func (r *Record) Edges() (edges []ident.Slice) {
	for _, g := range r.Generations {
		edges = append(edges, g.Start)
	}
	return edges
}

// OldestBase is the earliest of the bases from which the record's shards would be rebuilt. It may be nil.
func (r *Record) OldestBase() (oldest *Base) {
	consider := func(s *Source) {
		if s != nil && (oldest == nil || s.Base.Record < oldest.Record) {
			oldest = &s.Base
		}
	}
	for _, g := range r.Generations {
		consider(g.Source)
	}
	for _, b := range r.Births {
		consider(&b.Source)
	}
	return oldest
}

// Cut is a state that the cluster can be restored to: each shard as it stood before it entered a backup epoch.
// It has all that was acknowledged before From, and nothing that was sent after Until.
type Cut struct {
	Record uint64    `json:"record"` // zero if there is no cut
	Epoch  uint64    `json:"epoch"`
	From   time.Time `json:"from"`
	Until  time.Time `json:"until"`
}

// Generation is an unbroken stretch of one shard's log. If the log is broken, by a forced
// recovery or because it could not be kept, that shard alone begins another.
type Generation struct {
	ID         uint64      `json:"id,string"`
	Shard      ident.Shard `json:"shard"`
	Recoveries uint32      `json:"recoveries,omitempty"`
	// Start and End are the shard's slices. While the log's shipping lags, they may be those from before a split.
	Start ident.Slice `json:"start"`
	End   ident.Slice `json:"end"`
	// Shipped is where the archived entries end.
	Shipped replication.Position `json:"shipped"`
	// Source is nil until the generation has a base.
	Source *Source `json:"source,omitempty"`
}

// Range is the generation's slices.
func (g Generation) Range() ident.Range { return ident.Range{Start: g.Start, End: g.End} }

// Logs lists those that lead from the generation's base to its present. The last is its own, and has no end.
func (g Generation) Logs() []Parent {
	return append(slices.Clone(g.Source.Parents), Parent{g.ID, replication.Position{Index: math.MaxUint64}})
}

// Source is where the rebuilding of a generation begins: at a base of its own, or at one of a shard that it split from.
type Source struct {
	Base Base `json:"base"`
	// Parents are the generations whose logs come first, oldest first. The base is then of the first.
	Parents []Parent `json:"parents,omitempty"`
}

// Parent is a generation's log, up to a split.
type Parent struct {
	Generation uint64               `json:"generation,string"`
	Until      replication.Position `json:"until"`
}

// Birth is a split in an archived log, whose new shard has no generation yet. The split may have been refused.
type Birth struct {
	Shard      ident.Shard `json:"shard"`
	Recoveries uint32      `json:"recoveries,omitempty"`
	Start      ident.Slice `json:"start"`
	End        ident.Slice `json:"end"`
	Source     Source      `json:"source"`
}

// Sum is the one with which the new shard's log begins.
func (b Birth) Sum() uint64 { return b.Source.Parents[len(b.Source.Parents)-1].Until.Sum }

// Seal hands an archive over. The cluster whose record it is stops for good, and the successor goes on
// from the seal's cut. Records and seals compete for the same names, so there is one successor.
type Seal struct {
	Successor ident.Cluster `json:"successor,string"`
	Cut       Cut           `json:"cut"`
	// ReleaseCalls has the successor open without a hold.
	ReleaseCalls bool `json:"release_calls,omitempty"`
	// AwaitsStop has it open only once the cluster's [Lease] is over, or the cluster is noted to have stopped.
	AwaitsStop bool `json:"awaits_stop,omitempty"`
}

// Repeated returns a record that follows this one, and adds nothing.
func (r *Record) Repeated(now time.Time) *Record {
	next := *r
	next.Number, next.Previous, next.Time, next.Segments = r.Number+1, r.Digest, now.UTC(), nil
	return &next
}

// Sealed returns the record that follows this one, and has a seal.
func (r *Record) Sealed(seal *Seal, now time.Time) *Record {
	next := r.Repeated(now)
	next.Trouble, next.Seal, next.Seals = "", seal, append(slices.Clone(r.Seals), next.Number)
	return next
}
