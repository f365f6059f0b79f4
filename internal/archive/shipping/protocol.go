package shipping

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
)

// request is what the recorder asks of a node. It travels as JSON.
type request struct {
	History ident.History
	Mark    string // of the recorder's settings
	// Followed is that of the recorder's settings. A node that does not know of it yet takes no part in a cut.
	Followed bool `json:",omitempty"`

	News *news `json:",omitempty"`
	// AsksLeave comes from any node, and asks for the answer's MayHost, LeaseAge, RanOn, Cleared and Stopped.
	AsksLeave bool `json:",omitempty"`
	// Store comes from a node whose own link fails, and Log from a leader that lacks some entries.
	Store *storeRequest `json:",omitempty"`
	Log   *logRequest   `json:",omitempty"`

	// Without news or orders, each shard that the node leads is to enter Epoch, and say how it stands. Zero only asks.
	Epoch      uint64
	PatienceMs int64

	Record uint64 // that the orders are for
	Orders []order
	ShipMs int64 `json:",omitempty"` // the time for them, if that is more than usual
}

// news is what the newest record means to one node.
type news struct {
	Shipped  map[ident.Shard]uint64 // for those of which it may have a replica
	Written  bool                   `json:",omitempty"` // see [writer]
	HasCut   bool
	CutAgeMs int64
}

type answer struct {
	Standings []standing
	Segments  []archive.Segment
	Results   []result
	Trouble   string
	// NeedsMs is the time that the node's link needs for its next orders, if that is more than usual.
	NeedsMs int64 `json:",omitempty"`

	Store *storeAnswer `json:",omitempty"`
	Log   *logAnswer   `json:",omitempty"`

	// LeaseAge is set if the node has a [lease]. Nodes of cluster version 13 go by MayHost, and give only that.
	LeaseAge *time.Duration `json:",omitempty"`
	MayHost  bool           `json:",omitempty"`
	// RanOn is the history, if any, of which the node can say [writer.ranOn].
	RanOn ident.History `json:",omitempty"`
	// Cleared says that the node has its [clearance].
	Cleared bool `json:",omitempty"`
	// Stopped says that the node has a successor in its table, and leads no shard.
	Stopped bool `json:",omitempty"`
}

// standing is a shard as its leader has it, after a majority has confirmed that it leads.
type standing struct {
	node ident.Node // filled in by the recorder

	Shard          ident.Shard
	Range          ident.Range
	Recoveries     uint32
	Start, Applied replication.Position
	// Hosted says that its rows are fit for a backup, and that it has committed an entry of Epoch.
	Hosted bool
	Epoch  uint64
}

// order asks a shard's leader for the entries between two positions.
type order struct {
	Shard          ident.Shard
	Generation     uint64
	Recoveries     uint32
	After, Through replication.Position
	// WantsBase asks for one in place of the base of that name, if any. It is repeated until a record has the new one.
	WantsBase bool
	Replaces  string
}

// result is how far an order has been met.
type result struct {
	Shard   ident.Shard
	Shipped replication.Position
	Forks   []replication.Fork
	// Broken says that the leader's log does not go on from where the archive's ends. Forked adds that it
	// has not merely dropped those entries, but lacks some that the archive has.
	Broken bool
	Forked bool `json:",omitempty"`
	Base   *archive.Base
}
