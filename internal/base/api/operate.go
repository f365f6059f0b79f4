package api

import (
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// NodeAction is something that an operator does to a member.
type NodeAction string

// The actions.
const (
	Drain  NodeAction = "drain"  // move its replicas to other nodes
	Resume NodeAction = "resume" // undo a drain
	Remove NodeAction = "remove" // take a drained or dead node off the roster
)

// NodeChange is the body of POST /v1/cluster/nodes.
type NodeChange struct {
	Name   string     `json:"name"`
	Action NodeAction `json:"action"`
}

// Recover is the body of POST /v1/cluster/recover. Without Confirm it changes nothing.
type Recover struct {
	// OldFolders says that the running nodes' folders were put back from copies on purpose, to give up what was written since.
	OldFolders bool `json:"old_folders,omitempty"`
	// MembersGone lets a removed node plan. It says that the members which removed it are gone for good, or were copies.
	MembersGone bool `json:"members_gone,omitempty"`
	// Overwrite names the nodes whose replicas may be replaced although nothing shows that the keeper has their committed turns.
	Overwrite []string `json:"overwrite,omitempty"`
	// DropLaterTurns allows a plan that has [ShardRecovery.Forgone] entries.
	DropLaterTurns bool `json:"drop_later_turns,omitempty"`
	// DropArchivedTurns allows a plan of which the archive is [ArchivedTurns.Ahead].
	DropArchivedTurns bool `json:"drop_archived_turns,omitempty"`
	// TokensAbove is the highest token known from elsewhere, such as a recovery of which no survivor knows.
	TokensAbove ident.Token `json:"tokens_above,omitempty"`
	Confirm     string      `json:"confirm,omitempty"`
}

// Recovery is a plan to restart the shards that have lost most of their disks.
// Each loses whatever turns its keeper had not received.
type Recovery struct {
	// Confirm names this plan. It is empty if there is nothing to recover.
	Confirm string `json:"confirm,omitempty"`
	Done    bool   `json:"done"`
	// History is the id of the history that it has founded, once it is done.
	History string `json:"history,omitempty"`
	// GivesUp has the ids of the other histories that this one has met. Their nodes stop, and keep their disks.
	GivesUp []string `json:"gives_up,omitempty"`
	// TokenFloor is where the tokens of every shard begin again. It goes by the date, and so rises until the plan is confirmed.
	TokenFloor ident.Token `json:"token_floor,omitempty"`
	OldFolders bool        `json:"old_folders,omitempty"` // as in the request
	Retire     []string    `json:"retire,omitempty"`      // silent members, whose disks are given up for good
	// Replace lists the members that have set their disks aside, and go on with new ones.
	Replace []string `json:"replace,omitempty"`
	// Readmit lists the removed nodes that are keepers, and so become members again.
	Readmit   []string        `json:"readmit,omitempty"`
	Directory bool            `json:"directory"` // whether it too is restarted
	Shards    []ShardRecovery `json:"shards,omitempty"`
	// Unread lists the nodes that have set aside a disk on which some replicas, or all, cannot be read.
	// Those count as lost, and may have had later turns than any that is kept.
	Unread []string `json:"unread,omitempty"`
	// Settings are what the cluster goes on with, if the directory is restarted. Unconfirmed is as in [Cluster].
	Settings    *KeptSettings `json:"settings,omitempty"`
	Unconfirmed bool          `json:"unconfirmed,omitempty"`
	// Archive is nil if the cluster has none, or no shard is restarted.
	Archive *ArchivedTurns `json:"archive,omitempty"`
}

// ShardRecovery is one shard's part in a [Recovery].
type ShardRecovery struct {
	Shard ident.Shard `json:"shard"`
	// Its actors are those of the slices from Start up to, but not including, End.
	Start ident.Slice `json:"start"`
	End   ident.Slice `json:"end"`
	// PartOf, unless zero, is a shard that restarts in several parts, each from the best replica that can read it.
	PartOf ident.Shard `json:"part_of,omitempty"`

	Lost      []string `json:"lost"`       // the nodes whose replicas are gone
	Keeper    string   `json:"keeper"`     // the node with the most advanced replica left
	LastEntry uint64   `json:"last_entry"` // in that replica's log, or LogFrom's
	Empty     bool     `json:"empty"`      // no replica is left: all its actors start afresh
	// SplitFrom, unless zero, is the shard of that replica, which missed a split and has this one's rows too.
	SplitFrom ident.Shard `json:"split_from,omitempty"`
	// Replanned says that it has not started since an earlier plan, which chose the same log. What that plan gave up is not listed again.
	Replanned bool `json:"replanned,omitempty"`
	// LogFrom, unless empty, has a damaged replica that goes further. Its log is replayed on the keeper's rows.
	LogFrom string `json:"log_from,omitempty"`
	// Forgone is how many entries further, at most, a damaged replica goes, which would cost whole actors.
	Forgone uint64 `json:"forgone,omitempty"`
	// CutShort lists the nodes that have set aside another replica, which lacks its last writes. Those may have gone beyond LastEntry.
	CutShort []string `json:"cut_short,omitempty"`
	// Unconfirmed is how many entries at the end of the log no survivor knows to be committed. They are kept,
	// since they may have been acknowledged. But the lost replicas may have committed others in their place.
	Unconfirmed uint64 `json:"unconfirmed,omitempty"`
	// Unusable lists the nodes that have a better replica, but were removed, and whose names others have taken.
	Unusable []string `json:"unusable,omitempty"`
	// Overwrites lists the other members whose replicas of it are replaced. They lose nothing that
	// was committed, unless the keeper's disk is a copy that has run elsewhere.
	Overwrites []string `json:"overwrites,omitempty"`
	// SetAside is there if that replica is on a disk that the keeper has set aside.
	SetAside *Salvaged `json:"set_aside,omitempty"`
}

// Salvaged describes a replica on a disk that was set aside.
type Salvaged struct {
	Cut bool `json:"cut"` // the disk lacks its last writes, or the end of this shard's log
	// Of the shard's Slices, so many are Unreadable. Their actors start afresh.
	Slices     int `json:"slices"`
	Unreadable int `json:"unreadable"`
}

// CheckForgone refuses a plan that gives up turns which a surviving disk has had, unless the request allows that.
// Any recovery loses what only the lost disks had. This loses more: actors go back because others in their slice must.
func (r Recover) CheckForgone(plan Recovery) error {
	if a := plan.Archive; a != nil && len(a.Ahead) > 0 && !r.DropArchivedTurns {
		return Errorf(CodeConflict, "nothing was done, since the archive in %s has turns that this plan would give up. "+
			"Restore that instead, or stop the part of the cluster that still writes to it, if there is one. To give "+
			"them up, pass --drop-archived-turns", a.Place)
	}
	var slices []string
	for _, s := range plan.Shards {
		if s.Forgone > 0 {
			slices = append(slices, fmt.Sprintf("%d-%d", s.Start, s.End-1))
		}
	}
	if len(slices) == 0 || r.DropLaterTurns {
		return nil
	}
	return Errorf(CodeConflict, "nothing was done, since all actors of the slices %.300s would go back to a replica that is "+
		"behind, even those whose later turns a damaged disk's log still has. Bring another disk back, or restore a later "+
		"backup or the archive. If you can only send their messages again, pass --drop-later-turns", strings.Join(slices, ", "))
}
