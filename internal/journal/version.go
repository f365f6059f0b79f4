package journal

import "github.com/keelhaul/keelhaul/internal/base/app"

// A replica that meets an entry which it does not understand must stop, or it
// would differ from the others. So each new kind of entry comes with a new cluster
// version, and no host writes one until the table says that every member speaks it.
const (
	// FirstVersion is spoken by every program.
	FirstVersion = 1
	itemsVersion = 2 // rows of kindItem, and Turn.drops_items

	// RoomVersion has nodes gossip how short of space their disks are.
	RoomVersion = 4
	// HangsVersion has them tell each other which calls have overrun.
	HangsVersion = 4

	// Baseline is the version whose formats this program writes whatever the table says. No member
	// can be older, since earlier programs speak another wire version. So only what outlives a node
	// needs the number: a backup, and a data folder that was to be kept fit for an earlier program.
	Baseline = 11

	// VotelessVersion has nodes gossip in which shards their replicas wait.
	VotelessVersion = 4
	// ExactVotelessVersion has them tell apart shards whose ids are the same modulo 64.
	ExactVotelessVersion = 5

	// MarksVersion has stored values say which of their members and interfaces are derived.
	MarksVersion = 4

	// MomentsVersion has Raft's messages say how far their sender's process has come.
	MomentsVersion = 4

	// answersVersion has the stub of a number of mail say that it was no answer's.
	answersVersion = 5

	// SumsVersion has a forced recovery compare the survivors' logs.
	SumsVersion = 6

	// UnownedVersion has a disk save the marks that a peer has not owned to.
	UnownedVersion = 5

	// StampsVersion has a disk stamp its syncs, and Raft's messages repeat the stamps.
	StampsVersion = 6

	// ShapesVersion has each stored value carry a stamp, which says what type wrote it.
	ShapesVersion = 7

	// ScopesVersion has mail and timers carry a scope. A cluster that is founded with it makes the keys of calls from scopes.
	ScopesVersion = 7

	// RelayVersion has nodes pass on notes, and requests to the directory's leader, for peers whose link is cut,
	// and has a shard's leader report a newcomer that it cannot reach.
	RelayVersion = 7

	// ReplayVersion lets a forced recovery replay the log of a damaged replica, and note what its plan keeps of one.
	ReplayVersion = 7
	// ParentLogsVersion lets that replay lead through a split.
	ParentLogsVersion = 8
	// InquiriesVersion has a relay ask whether mail is still parked, and not send it all again.
	InquiriesVersion = 7

	// LeapVersion has a node that is vouched for tell the directory's leader.
	LeapVersion = 7

	// bulkVersion has a call that fails keep a large request in a row of its own.
	bulkVersion = 7

	// BallotsVersion has a replica say that an election waits for its disk.
	BallotsVersion = 8

	// PendingVersion has the receiver of a snapshot say that it is still at work.
	PendingVersion = 8

	// HistoriesVersion keeps what a vouch has given up apart in more places: a split's upper half goes on
	// from its shard's term, a majority overrules a log that has forked, and the table records its last leap.
	HistoriesVersion = 8

	// PathsVersion has nodes reach a peer that they cannot dial by a reversed connection or a tunnel, and forward notes.
	PathsVersion = 8

	// anyKindVersion has a hop also number its turn among all of its scope's that send mail.
	anyKindVersion = 8

	// headlessVersion lets an aside leave its actor's head, and so a large state, unwritten.
	headlessVersion = 8

	// waiversVersion has a shard note which kinds of message have had ForgetID.
	waiversVersion = 8

	// FullStampsVersion has a value's stamp name the forms that its writer converted from, the zeros of its omitted enums, and a binary state's hidden fields.
	FullStampsVersion = 8
	// DigestStampsVersion has it also tell of a binary state's nil elements, and of the fields that its digests leave out.
	DigestStampsVersion = 9
	// DetailStampsVersion has it also tell of the offsets of a binary state's times, of the precision of its hidden floats, and of the kinds in a JSON union.
	DetailStampsVersion = 10

	// DeletingVersion lets a node supersede a disk that it has set aside, or delete a damaged one if a rebuild needs the room.
	DeletingVersion = 8

	// outlinesVersion has mail and timers say by which way they came, whatever the keys of the actors on it.
	outlinesVersion = 9

	// Version is the newest cluster version that this program speaks.
	Version = 11
)

// speaks reports whether the cluster has reached a version.
func (s *Session) speaks(version uint32) bool {
	return s.ClusterVersion == nil || s.ClusterVersion() >= version
}

// VersionFor is the cluster version that a turn's entry needs.
func VersionFor(out *app.Output) uint32 {
	if len(out.Rows) > 0 { // a turn can drop only rows that an earlier one wrote
		return itemsVersion
	}
	return FirstVersion
}
