package api

import (
	"cmp"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// StartArchive asks a cluster to archive itself.
type StartArchive struct {
	// Place is s3://BUCKET/PREFIX, or the absolute path of a folder that all nodes share.
	Place string `json:"place"`
	ArchiveSchedule
}

// ArchiveSchedule is how far back an archive reaches, and how often it is added to.
type ArchiveSchedule struct {
	KeepMs      int64 `json:"keep_ms,omitempty"`
	BaseEveryMs int64 `json:"base_every_ms,omitempty"`
	CutEveryMs  int64 `json:"cut_every_ms,omitempty"`
}

// Keep is how old a cut must be to be pruned.
func (s ArchiveSchedule) Keep() time.Duration { return time.Duration(s.KeepMs) * time.Millisecond }

// BaseEvery is the age at which a shard's base is followed by another.
func (s ArchiveSchedule) BaseEvery() time.Duration {
	return time.Duration(s.BaseEveryMs) * time.Millisecond
}

// CutEvery is the time from one cut to the next.
func (s ArchiveSchedule) CutEvery() time.Duration {
	return time.Duration(s.CutEveryMs) * time.Millisecond
}

// ErasedWithin is how long an archive that is pruned daily has anything that its cluster has erased.
// The oldest cut needs a base from before it. One more day is for the pruning, and one for uploading bases.
func (s ArchiveSchedule) ErasedWithin() time.Duration { return s.Keep() + s.BaseEvery() + 2*day }

// StaleAfter is the age at which the newest cut shows that something is wrong.
func (s ArchiveSchedule) StaleAfter() time.Duration { return s.CutEvery() + time.Minute }

const day = 24 * time.Hour

// Or fills in what the schedule leaves out from another, or else by default, and checks the result.
func (s ArchiveSchedule) Or(old ArchiveSchedule) (ArchiveSchedule, error) {
	for _, f := range []struct {
		name               string
		ms                 *int64
		old                int64
		usual, least, most time.Duration
	}{
		{"keep", &s.KeepMs, old.KeepMs, 7 * day, time.Minute, 3650 * day},
		{"base-every", &s.BaseEveryMs, old.BaseEveryMs, day, 10 * time.Second, 30 * day},
		{"cut-every", &s.CutEveryMs, old.CutEveryMs, time.Second, 100 * time.Millisecond, 10 * time.Minute},
	} {
		*f.ms = cmp.Or(*f.ms, f.old, f.usual.Milliseconds())
		if *f.ms < f.least.Milliseconds() || *f.ms > f.most.Milliseconds() {
			return s, Errorf(CodeInvalid, "%s must be from %v to %v", f.name, f.least, f.most)
		}
	}
	return s, nil
}

// Archiving is a cluster's setting for its archive. It is zero if there is none.
type Archiving struct {
	Place string `json:"place,omitempty"`
	ArchiveSchedule
	// Mark names a file that the latest start has left in the place. A node that does not see it is looking elsewhere.
	Mark      string `json:"mark,omitempty"`
	StartedMs int64  `json:"started_ms,omitempty"`
	// Followed says that the cluster has agreed to have a standby, and so looks out for a seal.
	Followed bool `json:"followed,omitempty"`
	// MayBeFollowed is a history that a recovery has founded from a table which may have missed that agreement.
	// It is zero again once the cluster has made a record of its own.
	MayBeFollowed ident.History `json:"may_be_followed,omitempty,string"`
	// Uncompared is a history whose machines have all rebooted, and whose logs have yet to be compared with the archive.
	// Compared is only in the recorder's report that this is over.
	Uncompared ident.History `json:"-"`
	Compared   bool          `json:"-"`
	// Successor is the standby that has sealed the archive. The cluster then hosts nothing.
	Successor string `json:"successor,omitempty"`
	// Diverged is a history whose disks lack what the archive has. The cluster hosts nothing while that is its own.
	Diverged ident.History `json:"diverged,omitempty,string"`
}

// StopArchive asks a cluster to stop archiving itself.
type StopArchive struct {
	// NoStandby is the operator's word that no standby has been promoted, and that none is left which could be.
	// A cluster that has agreed to have one needs it, since it no longer looks for a seal afterwards.
	NoStandby bool `json:"no_standby,omitempty"`
	// Revive has it do so even if it has a successor or is an old copy, and so work again.
	Revive bool `json:"revive,omitempty"`
}

// On reports whether the cluster is being archived.
func (a Archiving) On() bool { return a.Place != "" }

// NeedsLease reports whether a standby might be promoted in the cluster's place.
func (a Archiving) NeedsLease() bool { return a.Followed || a.MayBeFollowed != 0 }

// MayBecome fails if a running archive would be left for another place.
func (a Archiving) MayBecome(place string) error {
	if a.On() && a.Place != place {
		return Errorf(CodeConflict, "the cluster is being archived to %s; run `keelhaul archive stop` first", a.Place)
	}
	return nil
}

// ArchiveReport is what one node knows of the archive.
type ArchiveReport struct {
	Archiving
	// CutAgeMs is the age of the newest cut that the node has heard of. If HasCut is false, it is the archive's.
	CutAgeMs int64 `json:"cut_age_ms"`
	HasCut   bool  `json:"has_cut"`
	// The directory's leader says why its latest round made no cut, and how old the oldest data in the place is.
	Trouble     string `json:"trouble,omitempty"`
	OldestAgeMs int64  `json:"oldest_age_ms,omitempty"`
	// LinkTrouble says why the node reaches the place only through another.
	LinkTrouble string `json:"link_trouble,omitempty"`
	// OldCopy says that the cluster has stopped, since the archive has turns that its disks lack.
	OldCopy bool `json:"old_copy,omitempty"`
	// AwaitsComparison says that the node hosts nothing until its cluster has compared its logs with the archive.
	AwaitsComparison bool `json:"awaits_comparison,omitempty"`
	// Lease is set if the cluster has a standby, or may have.
	Lease *ArchiveLease `json:"lease,omitempty"`
}

// ArchiveLease is how much longer a node may host, unless its cluster writes to the archive.
type ArchiveLease struct {
	LeftMs int64 `json:"left_ms"`
	// RunsDown says that a renewal is overdue, and Trouble why the node's own try has failed.
	RunsDown bool   `json:"runs_down,omitempty"`
	Trouble  string `json:"trouble,omitempty"`
}

// ArchivedTurns is what an archive has to say about a [Recovery].
type ArchivedTurns struct {
	Place string `json:"place"`
	// Unread says why the archive could not be read. The rest is then unknown.
	Unread string `json:"unread,omitempty"`
	// Ahead lists the plan's shards of which it has entries that the plan would give up.
	Ahead []ident.Shard `json:"ahead,omitempty"`
	CutMs int64         `json:"cut_ms,omitempty"` // the time that names its newest cut, if it has one
	// History is set if the archive has gone on in one that the survivors do not know.
	History ident.History `json:"history,omitempty,string"`
	// Successor is the cluster that has been promoted in place of this one, if one has.
	Successor string `json:"successor,omitempty"`
}

// LostEffect is an erasure or a call that an archive has from after a cut, and that a restore of the cut forgets.
type LostEffect struct {
	Actor    string         `json:"actor"`
	Position ident.Position `json:"position"`
	TimeMs   int64          `json:"time_ms"`
	Erased   bool           `json:"erased,omitempty"`
	Service  string         `json:"service,omitempty"`
	Key      string         `json:"key,omitempty"` // that the service was given
}
