package api

import (
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Mark asks the host of a slice to move its shard into a backup epoch, unless it
// is there already. With epoch 0 it therefore only asks where the shard stands.
type Mark struct {
	Slice ident.Slice `json:"slice"`
	Epoch uint64      `json:"epoch"`
}

// Marked is how a shard stands after a [Mark].
type Marked struct {
	// Unconfirmed is that of the [Origin]. It does not leave the node.
	Unconfirmed bool `json:"-"`

	End   ident.Slice `json:"end"` // of its range
	Epoch uint64      `json:"epoch"`
	// Table is the version of the host's table. Nodes from before cluster version 12 give none.
	Table uint64 `json:"table,string,omitempty"`
}

// Hold asks a node to keep its cuts of an epoch for a few minutes more, or to drop them.
// With epoch 0 it announces a backup that has yet to choose its epoch.
type Hold struct {
	Epoch   uint64 `json:"epoch"`
	Release bool   `json:"release,omitempty"`
}

// Held answers a [Hold] with the cuts of that epoch that the node has.
type Held struct {
	Origin
	// Table is the version of the node's table, from which it has the Origin. See [Marked].
	Table uint64 `json:"table,string,omitempty"`
	Cuts  []Cut  `json:"cuts"`
}

// Origin is what a backup must remember of its cluster.
type Origin struct {
	Cluster        string `json:"cluster"`
	ClusterVersion uint32 `json:"cluster_version"`
	RetentionMs    int64  `json:"retention_ms"`
	// Schemas is the cluster's record of schemas. Older backups lack it.
	Schemas string `json:"schemas,omitempty"`
	// Lineage is the first of the clusters that this one was restored from, or itself. Older backups lack it.
	Lineage uint64 `json:"lineage,string,omitempty"`
	// HoldDatesMs has the dates at which holds of calls began and ended, in turn. Backups from before cluster version 12 lack it.
	HoldDatesMs []int64 `json:"hold_dates_ms,omitempty"`
	// AllBreaksDated is that of the [Cluster]. Backups from before cluster version 13 lack it.
	AllBreaksDated bool `json:"all_breaks_dated,omitempty"`
	// ServiceHolds are an operator's, from cluster version 13. They outlast a restore.
	ServiceHolds ServiceHolds `json:"service_holds,omitempty"`
	// LeastRetentionMs is the least that RetentionMs has been, if that was ever changed.
	LeastRetentionMs int64 `json:"least_retention_ms,omitempty"`
	// FirstRetentionMs is what it was at the founding, if so. A standby counts its eras by that, as the primary does.
	FirstRetentionMs int64 `json:"first_retention_ms,omitempty"`
	// Unconfirmed says that a recovery may have missed later settings than these: see [Cluster]. That outlasts a restore.
	// Only a command of [UnconfirmedSettingsVersion] may take or restore such a backup.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
}

// Cut is a shard as it stood just before it entered a backup epoch. Equal cuts of
// one epoch have the same rows, whichever replica took them.
type Cut struct {
	Start      ident.Slice `json:"start"`
	End        ident.Slice `json:"end"`
	Token      ident.Token `json:"token"`
	Recoveries uint32      `json:"recoveries"`
	AgeMs      uint64      `json:"age_ms"`
	// ErasuresMarkedFrom is the token from which receipts say if their turns erased, or 0 if that is not known.
	ErasuresMarkedFrom ident.Token `json:"erasures_marked_from,omitempty"`
}

// CutPage asks for the rows of a cut that follow a key. The last page is empty.
type CutPage struct {
	Epoch uint64 `json:"epoch"`
	Cut   Cut    `json:"cut"`
	After []byte `json:"after,omitempty"`
}

// Restore is the part of an [Init] that names a backup.
type Restore struct {
	// Backup is the backup's id, which [AttemptMark] and a digest of the backup and the settings may follow.
	Backup         string `json:"backup"`
	ClusterVersion uint32 `json:"cluster_version"`
	Schemas        string `json:"schemas,omitempty"` // of the [Origin]
	// Recoveries is how many forced recoveries each new shard counts as having
	// had. Each is worth [TokensPerRecovery].
	Recoveries uint32 `json:"recoveries"`
	// TokensAbove is the highest token in the backup, or known from elsewhere.
	TokensAbove ident.Token `json:"tokens_above,omitempty"`
	// Lineage is that of the [Origin]. With it, a call that is made again has its old key.
	Lineage uint64 `json:"lineage,string,omitempty"`
	// HoldDatesMs is that of the [Origin]. With it, deadlines still allow for those holds.
	HoldDatesMs []int64 `json:"hold_dates_ms,omitempty"`
	// AllBreaksDated is that of the [Origin].
	AllBreaksDated   bool         `json:"all_breaks_dated,omitempty"`
	ServiceHolds     ServiceHolds `json:"service_holds,omitempty"`      // likewise
	LeastRetentionMs int64        `json:"least_retention_ms,omitempty"` // likewise
	Unconfirmed      bool         `json:"unconfirmed,omitempty"`        // likewise
	// Standby has the cluster follow an archive, in place of being given rows.
	Standby Standby `json:"standby,omitzero"`
}

// LineageVersion is the first cluster version whose keys are made from a lineage.
const LineageVersion = 3

// OriginVersion is the cluster version that last added to [Origin]. A command drops what it does not know, so from that
// version on nodes refuse an older one its backup, and the backup's format keeps it from a restore. Raise both together.
const OriginVersion = 13

// EarlierOriginVersion is the one before that. A cluster that is held at it may go back, so its release's command still serves.
const EarlierOriginVersion = 12

// AttemptMark is in no backup's id.
const AttemptMark = "."

const (
	// TokensPerRecovery is how far a forced recovery moves a shard's tokens on, so
	// that they exceed those of any fences that it has lost.
	TokensPerRecovery = 1 << 32
	// DatedTokens is where the tokens begin that follow a recovery or a restore. Their high part is the date, and they show no count.
	DatedTokens = 1 << 52
	// RecoveriesPerRestore is what a restore counts as. It sets the new cluster's tokens above the
	// old one's, provided that every shard there has had fewer forced recoveries since the backup.
	// A restore adds only multiples of it, so the remainder of a count changes only by real ones.
	RecoveriesPerRestore = 64
	// MaxRecoveries bounds the count that a restore starts from. Tokens stay below
	// 2^53, where any JSON parser reads them exactly, for as many recoveries again.
	MaxRecoveries = 1 << 20
)

// Cargo is rows of a backup, for the shard that has Slice.
type Cargo struct {
	Backup string
	Slice  ident.Slice
	AgeMs  uint64 // the greatest of the backup's cuts
	Rows   Rows
	Alone  bool // no node is sent other rows meanwhile, or was in the last second
	Coming int  // unless zero, nothing is loaded: any node says whether its own disk has room for so many bytes

	ErasuresMarkedFrom ident.Token // the greatest of the backup's cuts, or 0 if any lacks it
}

// Loaded answers a [Cargo].
type Loaded struct {
	End ident.Slice `json:"end"` // of the shard's range
}

// Rows is rows of the journal, one after another: a key and a value, each behind
// its length as a varint. Backups know only one thing of what is inside: a key's
// second and third bytes are its slice.
type Rows []byte

// Row is one of [Rows].
type Row struct{ Key, Value []byte }

// Slice says which shard the row belongs in.
func (r Row) Slice() ident.Slice { return ident.Slice(binary.BigEndian.Uint16(r.Key[1:])) }

// Append adds a row.
func (rs Rows) Append(key, value []byte) Rows {
	rs = append(binary.AppendUvarint(rs, uint64(len(key))), key...)
	return append(binary.AppendUvarint(rs, uint64(len(value))), value...)
}

// Next takes the first row off. It fails if there is no whole one.
func (rs Rows) Next() (row Row, rest Rows, ok bool) {
	for _, field := range []*[]byte{&row.Key, &row.Value} {
		size, n := binary.Uvarint(rs)
		if n <= 0 || size > uint64(len(rs)-n) {
			return Row{}, nil, false
		}
		*field, rs = rs[n:n+int(size)], rs[n+int(size):]
	}
	return row, rs, len(row.Key) >= 3 && row.Slice() < ident.Slices
}
