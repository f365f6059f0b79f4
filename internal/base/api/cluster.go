package api

import "github.com/keelhaul/keelhaul/internal/base/ident"

// Init asks for a cluster to be founded.
type Init struct {
	Nodes    int `json:"nodes"`
	Shards   int `json:"shards,omitempty"`
	Replicas int `json:"replicas,omitempty"`
	// RetentionMs is how long history is kept, and the ids of messages that have ForgetID: from 7 s to 100 years, or 7 days if zero.
	RetentionMs int64 `json:"retention_ms,omitempty"`
	// DisksNeverRestored states that no data folder is ever put back from a copy. A rebooted node then trusts its disk unless a peer knows better.
	DisksNeverRestored bool `json:"disks_never_restored,omitempty"`
	// Restore founds a cluster that waits to be filled from a backup.
	Restore *Restore `json:"restore,omitempty"`
}

// Cluster is one node's view of the cluster.
type Cluster struct {
	Standing
	Initialized bool `json:"initialized"`
	// Version is the newest that every member is known to speak.
	Version uint32      `json:"version,omitempty"`
	Nodes   []Node      `json:"nodes"`
	Shards  ShardCounts `json:"shards"`
	// History is the id that the latest founding, restore or forced recovery drew. While this node
	// has MetHistories, which that has not given up, it does not serve.
	History      string   `json:"history,omitempty"`
	MetHistories []string `json:"met_histories,omitempty"`
	// Lineage is drawn at a founding, and is shared by all clusters that are restored from that one.
	Lineage string `json:"lineage,omitempty"`
	// BreaksMs has the dates of the latest restores and forced recoveries that led to this history, oldest first. Those before cluster version 12 have none.
	BreaksMs []int64 `json:"breaks_ms,omitempty"`
	// AllBreaksDated says that BreaksMs leaves none out.
	AllBreaksDated bool `json:"all_breaks_dated,omitempty"`
	// DisksNeverRestored is as in [Init].
	DisksNeverRestored bool `json:"disks_never_restored,omitempty"`
	// RetentionMs is how long history is kept.
	RetentionMs int64 `json:"retention_ms,omitempty"`
	// HeldServices are those whose calls an operator has held.
	HeldServices []ServiceHold `json:"held_services,omitempty"`
	// Unconfirmed is there from a recovery that restarted the directory until [Settings.Confirm]. No history expires
	// meanwhile, and DisksNeverRestored is not in force.
	Unconfirmed *KeptSettings `json:"unconfirmed_settings,omitempty"`
	// LostShards lists the first of the shards that Shards.Lost counts.
	LostShards    []ident.Shard `json:"lost_shards,omitempty"`
	DirectoryLost bool          `json:"directory_lost,omitempty"`
	// IndispensableMachine is one of three or more machines that has so many of the nodes
	// that its loss would stop the cluster. IndispensableZone is such a zone, of two or more.
	IndispensableMachine string `json:"indispensable_machine,omitempty"`
	IndispensableZone    string `json:"indispensable_zone,omitempty"`
	// ThinRoster says that so many members are dead that the loss of one more would leave no majority.
	ThinRoster bool `json:"thin_roster,omitempty"`
	// OneReplica says that a shard counts as under-replicated only because the cluster has several nodes and keeps one replica, so that none can be spared.
	OneReplica bool `json:"one_replica,omitempty"`
	// Unreadable is the values whose hosts' builds cannot read them, and Surveying says that a node is still looking for
	// such. Like a node's Build they come from the [Vitals], so only the command "status" gives them.
	Unreadable []Unreadable `json:"unreadable,omitempty"`
	Surveying  bool         `json:"surveying,omitempty"`
	// Emptied names the members that are back without their disks, and have not been admitted again.
	Emptied []string `json:"emptied,omitempty"`
	// Awaited is the id of the cluster that a node without a table remembers, or sees its
	// peers in. While it is set, no other can be founded.
	Awaited string `json:"awaited,omitempty"`
	// SetAside names the running nodes that have set their disks aside, and have not been admitted again.
	SetAside []string `json:"set_aside,omitempty"`
	// GivenUp lists the disks that forced recoveries have given up without a majority. Among
	// themselves they may serve again, until they meet the cluster.
	GivenUp []GivenUpDisk `json:"given_up,omitempty"`
	// Namesakes names, with their addresses, the nodes that wait for a seat whose holder runs elsewhere.
	Namesakes []string `json:"namesakes,omitempty"`
	// Removed names the nodes that were removed, and run on their old folders all the same. This one may be among them.
	Removed []string `json:"removed,omitempty"`
	// Backup is the id of the backup that the cluster began as, if any. While
	// Restoring, its rows are still being loaded.
	Backup    string `json:"backup,omitempty"`
	Restoring bool   `json:"restoring,omitempty"`
	// StandbyOf is the archive that it follows while it is Restoring. Successor is the standby that has replaced it.
	StandbyOf string `json:"standby_of,omitempty"`
	Successor string `json:"successor,omitempty"`
	// Sweeping says that values which an earlier release stored may not all have been looked at yet.
	Sweeping bool `json:"sweeping,omitempty"`
	// CallsHeld is the id of the hold that follows a restore or a recovery, until an operator has released it.
	CallsHeld string `json:"calls_held,omitempty"`
	// CallsUnsettled is that id from then on, until [ReleaseCalls.Settled].
	CallsUnsettled string `json:"calls_unsettled,omitempty"`
	// EarlierLosses says that the last restore or recovery followed another. See [ReleaseCalls.AllLosses].
	EarlierLosses bool `json:"earlier_losses,omitempty"`
	// Attempt is the whole name that the restore gave, by which a second run of it knows its cluster.
	Attempt string `json:"restore_attempt,omitempty"`
}

// GivenUpDisk is a node as it was when it lost its seat.
type GivenUpDisk struct {
	Name string `json:"name"`
	ID   string `json:"id"`
}

// Standing is the answer to GET /v1/cluster?brief=true: the part of a [Cluster] that is
// about the node itself. The rest takes milliseconds to work out in a large cluster.
type Standing struct {
	ID         string `json:"id,omitempty"` // the cluster's
	Node       string `json:"node"`         // whose view this is
	InMajority bool   `json:"in_majority"`
	// Waiting says why this node takes no sends, if it takes none.
	Waiting string `json:"waiting,omitempty"`
	// AwaitsVouch says for whom this node, or some of its replicas, waits to learn whether its disk is an old copy.
	AwaitsVouch string `json:"awaits_vouch,omitempty"`
}

// The states of a [Node].
const (
	NodeAlive    = "alive"
	NodeDead     = "dead"
	NodeJoining  = "joining" // alive, and not admitted yet
	NodeDraining = "draining"
)

// Node is one member of the cluster.
type Node struct {
	Name     string `json:"name"`
	State    string `json:"state"`
	ID       string `json:"id"`
	Address  string `json:"address"`
	URL      string `json:"url,omitempty"`
	Machine  string `json:"machine"`
	Zone     string `json:"zone,omitempty"`
	Replicas int    `json:"replicas"`
	Hosts    int    `json:"hosts"`
	// Shed counts the shards that other replicas host in its place, because it is slower or busier than they.
	Shed int `json:"shed,omitempty"`
	// StandsIn counts those of Hosts that others have shed.
	StandsIn int `json:"stands_in,omitempty"`
	// Build names its program: see [Cluster.Unreadable].
	Build string `json:"build,omitempty"`
	// Speaks is the newest cluster version that its program knows. It is zero if the node is dead.
	Speaks uint32 `json:"speaks,omitempty"`
	// Behind is set from when it drops out, or a replica of its lags or is missing, until all have caught up.
	// Its shards count as under-replicated.
	Behind bool `json:"behind,omitempty"`
	// NearlyFull says that its disk is down to its reserve. Its shards count as under-replicated.
	NearlyFull bool `json:"nearly_full,omitempty"`
	// Stalled counts the shards that have had work on it for 15 s, and have committed nothing.
	Stalled int `json:"stalled,omitempty"`
	// Directory says whether it also keeps a replica of the directory.
	Directory bool `json:"directory"`
}

// ShardCounts sums up the health of the shards.
type ShardCounts struct {
	Total           int `json:"total"`
	Unavailable     int `json:"unavailable"`
	UnderReplicated int `json:"under_replicated"`
	Moving          int `json:"moving"`
	Lost            int `json:"lost"` // have lost most of their disks, and refuse until recovered
	// Recovering have been given to a keeper by a forced recovery, and have not started there yet.
	Recovering int `json:"recovering,omitempty"`
	// Stalled adds up the nodes' counts, so a shard that is passed between them may count for each.
	Stalled int `json:"stalled"`
}

// Placement says where a shard lives, by node names.
type Placement struct {
	Shard    ident.Shard `json:"shard"`
	Host     string      `json:"host"`
	Replicas []string    `json:"replicas"`
}

// Routes is the answer to GET /v1/cluster/routes. With it a client can send to
// an actor's host directly. It is only ever a hint.
type Routes struct {
	URLs   map[string]string `json:"urls"`   // by node name
	Shards []Route           `json:"shards"` // in order of Start
	// Frames is [FrameType], if the node that answers takes those.
	Frames string `json:"frames,omitempty"`
}

// Route is the placement of the slices from Start up to End.
type Route struct {
	Placement
	Start ident.Slice `json:"start"`
	End   ident.Slice `json:"end"`
	// Stranded says that most of its replicas are out of the majority's reach.
	Stranded bool `json:"stranded,omitempty"`
}
