// Package placement decides where things live. It is pure: no clock, no I/O,
// and the same answer on every node that asks the same question.
//
// Three steps lead from an actor to the node that runs it:
//
//	actor ─hash─▶ slice ─[Table.Locate]─▶ shard ─[Host]─▶ node
//
// The middle step reads the [Table], which changes seldom and by consensus. The
// last reads gossip, which changes at once when a node dies. So a failover needs
// no new table, and a table that is out of date costs a redirect, never a wrong
// answer: each shard's own Raft group is the authority on who belongs to it.
//
// Two things change the table. [Plan] places replicas, and gives each node an equal share
// to host. The [HostBalancer] moves hosting off nodes that turn out slow or busy.
package placement

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Table is one version of the roster and of every shard's place. It is
// immutable, and so is everything that it points to; [Table.With] makes the next.
type Table struct {
	Settings
	Version uint64
	Schemas Schemas

	Members   []Member // those who hold a seat, in order of seat
	Retired   []Member // identities that once did; only a [Salvage] seats one again
	Shards    []Shard  // in order of Range; together they cover every slice
	Directory Shard    // the group that keeps this table

	members map[ident.Node]*Member
	shards  map[ident.Shard]*Shard
}

// Settings is the table's row of cluster-wide values.
type Settings struct {
	Cluster        ident.Cluster
	History        ident.History // new at every founding, restore and forced recovery
	ClusterVersion uint32        // the newest formats that every member speaks
	Replicas       int           // wanted for each shard: 1, 3 or 5
	Retention      time.Duration // of history, and of the ids that expire, as it was founded
	// RetentionSet is what an operator has made of that, and LeastRetention the least that it has been. See [Settings.Retentions].
	RetentionSet, LeastRetention time.Duration

	// Shards split until there are at least Pieces of them. As the cluster grows,
	// Pieces doubles so as to give each member PiecesPerNode shards or, if that is
	// fewer, one for each other member.
	Pieces, PiecesPerNode int

	// Backup is the id of the backup that the cluster began as, if any. While Restoring is
	// set its rows are still being loaded, and no shard may have a host.
	Backup    string
	Restoring bool
	// BackupDated says that the backup's cluster had a date for each of its restores and recoveries.
	BackupDated bool
	// SweptAt is for [Table.Swept].
	SweptAt uint64
	// Ancestor is the cluster that a restored one goes back to, through any number of restores.
	// A cluster that is founded with scopes has one from the start: see [ident.Cluster.ScopedLineage].
	Ancestor ident.Cluster

	// DisksNeverRestored is the operator's word that no data folder is ever put back from a copy. A rebooted node then
	// trusts its disk unless a peer knows better, so a power cut that kills a machine needs no operator. It is off by default, since
	// an old copy that is put back all the same can lose acknowledged turns. See journal/decisions/193-a-power-cut-that-kills-a-machine.md.
	DisksNeverRestored bool

	// Unconfirmed says that a recovery took these settings from a copy of the table, which may have missed an
	// operator's orders, and that no operator has checked them since. Those that can lose data are not in force.
	Unconfirmed bool

	// CallsReleased is the history in which calls may leave, since the date CallsReleasedMs. See [Settings.CallsHeld].
	CallsReleased   ident.History
	CallsReleasedMs int64
	// CallsSettled is the history whose lost calls are all accounted for. See [Settings.CallsUnsettled].
	CallsSettled ident.History
	// CallHoldsMs has the dates at which holds began and ended, in turn. It ends with the beginning of the last.
	CallHoldsMs []int64
	// ServiceHolds are those that an operator has made, each of one service.
	ServiceHolds api.ServiceHolds

	// Changing is the member that was last admitted or retired, until a quorum is known
	// to have saved that. The roster takes no other step meanwhile: see quorum.go.
	Changing ident.Node

	// LeaptTo is the version that the table took after the latest vouch. Any earlier one may have been given up.
	LeaptTo uint64

	Descent Descent // of History

	Archive api.Archiving // zero unless the shards' logs are being archived
	Standby api.Standby   // zero unless the cluster was founded to follow an archive

	Stamp uint64 // the table version that last changed this row
}

// MaxRetention is as good as for ever.
const MaxRetention = 100 * 365 * 24 * time.Hour

// StatedRetention is the last that an operator is known to have chosen.
func (s Settings) StatedRetention() time.Duration { return cmp.Or(s.RetentionSet, s.Retention) }

// Retentions returns the retention in force, and the least that this cluster has had, or one that it was restored from.
func (s Settings) Retentions() (now, least time.Duration) {
	least = cmp.Or(s.LeastRetention, s.Retention)
	if s.Unconfirmed {
		return MaxRetention, least
	}
	return s.StatedRetention(), least
}

// Kept lists what an operator must check after a recovery.
func (s Settings) Kept() *api.KeptSettings {
	kept := &api.KeptSettings{
		RetentionMs: s.StatedRetention().Milliseconds(), DisksNeverRestored: s.DisksNeverRestored,
		Archive: s.Archive.Place, Standby: s.Archive.Followed,
	}
	for _, hold := range s.ServiceHolds.InForce() {
		kept.HeldServices = append(kept.HeldServices, hold.Service)
	}
	return kept
}

// StandsBy reports whether the cluster follows an archive, and has not been promoted. It is then Restoring.
func (s Settings) StandsBy() bool { return s.Restoring && s.Standby.Place != "" }

// Diverged reports whether the archive has shown the cluster's disks to be an old copy, and no recovery has followed.
func (s Settings) Diverged() bool { return s.Archive.Diverged != 0 && s.Archive.Diverged == s.History }

// Lineage is shared by a cluster and all that are restored from it.
func (s Settings) Lineage() ident.Cluster { return cmp.Or(s.Ancestor, s.Cluster) }

// Schemas is the table's row for the schemas that the application's releases were admitted with.
type Schemas struct {
	Record string // in the form of package gate; empty until a release has registered
	Stamp  uint64 // the table version that last changed this row
}

// State is where a member stands with the roster. The values are stored.
type State uint8

// A member's states.
const (
	Active   State = iota // takes its share of replicas
	Draining              // gives its replicas away, but still counts towards the majority
	Retired               // removed, or replaced by a new disk under the same name
)

func (s State) String() string {
	switch s {
	case Active:
		return "active"
	case Draining:
		return "draining"
	case Retired:
		return "retired"
	}
	return "unknown"
}

// Member is a disk that was admitted to the cluster.
type Member struct {
	ID      ident.Node
	Name    string
	Addr    string // for gossip
	URL     string
	Machine string
	Zone    string

	// Resolved is where it ran when it was last willing, if Addr has a host name.
	Resolved ident.Place

	// Seat is its index in the roster. A new disk under the same name inherits it.
	Seat     int
	State    State
	Admitted uint64 // the table version that admitted it; 1 for a founder
	Stamp    uint64 // the table version that last changed this row
}

// Shard is a range of slices and the nodes that keep it.
type Shard struct {
	ID    ident.Shard
	Range ident.Range
	// Generation and Epoch are those of the Raft group's own descriptor when its
	// leader last reported: they count its changes and its forced recoveries.
	Generation uint64
	Epoch      uint32

	Replicas []ident.Node // the voters, in order of preference for hosting
	Target   []ident.Node // what Replicas is to become; nil unless it is moving

	// SplitTo, unless zero, asks the group to give the upper half of its range to
	// a new shard of that number. A shard never splits and moves at once.
	SplitTo ident.Shard
	// Recovering asks the only replica to take the shard over by force, under
	// Generation and Epoch. Only an operator sets it; the next report clears it.
	Recovering bool
	// FromSetAside adds that it is to start from a store that it has set aside, and never empty.
	FromSetAside bool
	// LogFrom, unless zero, adds that it is to replay the rest of its log from a store which that node has set aside.
	LogFrom ident.Node
	// Promised is the least that it may take from those stores.
	Promised Promise
	// StandIn, unless zero, is the replica that hosts in place of the first, which
	// is slow or busy. See [HostBalancer].
	StandIn ident.Node

	Stamp uint64 // the table version that last changed this row
}

// Goal is where the shard will be once it has stopped moving.
func (s *Shard) Goal() []ident.Node {
	if s.Target != nil {
		return s.Target
	}
	return s.Replicas
}

// Involves reports whether n keeps a replica of the shard, or is about to.
func (s *Shard) Involves(n ident.Node) bool {
	return slices.Contains(s.Replicas, n) || slices.Contains(s.Target, n)
}

// ReplicaPeers are the members with which a node shares a group, or is about to.
func (t *Table) ReplicaPeers(n ident.Node) map[ident.Node]bool {
	peers := map[ident.Node]bool{}
	for s := range t.Groups {
		if !s.Involves(n) {
			continue
		}
		for _, id := range slices.Concat(s.Replicas, s.Target) {
			if id != n && t.Seated(id) {
				peers[id] = true
			}
		}
	}
	return peers
}

// Middle is where the shard would split.
func (s *Shard) Middle() ident.Slice { return (s.Range.Start + s.Range.End) / 2 }

// Quorate reports whether ok holds for a majority of the shard's replicas.
func (s *Shard) Quorate(ok func(ident.Node) bool) bool {
	return 2*count(s.Replicas, ok) > len(s.Replicas)
}

func count[T any](list []T, ok func(T) bool) (n int) {
	for _, x := range list {
		if ok(x) {
			n++
		}
	}
	return n
}

// Preference is the order in which the replicas should host the shard. A stand-in
// comes first, and the replica that it stands in for last.
func (s *Shard) Preference() []ident.Node {
	i := slices.Index(s.Replicas, s.StandIn)
	if i <= 0 {
		return s.Replicas
	}
	return slices.Concat(s.Replicas[i:], s.Replicas[1:i], s.Replicas[:1])
}

// Host is the node that should run the shard's actors: the most preferred of its
// replicas that is willing, or zero if none is.
func Host(s *Shard, willing func(ident.Node) bool) ident.Node {
	for _, n := range s.Preference() {
		if willing(n) {
			return n
		}
	}
	return 0
}

// Locate finds the shard that owns a slice.
func (t *Table) Locate(slice ident.Slice) *Shard {
	return &t.Shards[sort.Search(len(t.Shards), func(i int) bool { return slice < t.Shards[i].Range.End })]
}

// Within lists the shards that have all their slices in r.
func (t *Table) Within(r ident.Range) (shards []*Shard) {
	first := sort.Search(len(t.Shards), func(i int) bool { return r.Start <= t.Shards[i].Range.Start })
	for i := first; i < len(t.Shards) && t.Shards[i].Range.End <= r.End; i++ {
		shards = append(shards, &t.Shards[i])
	}
	return shards
}

// Shard finds a shard, or the directory's own group. It is nil if there is none.
func (t *Table) Shard(id ident.Shard) *Shard { return t.shards[id] }

// Member finds a member, even a retired one. It is nil if there never was one.
func (t *Table) Member(id ident.Node) *Member { return t.members[id] }

// Seated reports whether id is a member and has not been retired.
func (t *Table) Seated(id ident.Node) bool {
	m := t.members[id]
	return m != nil && m.State != Retired
}

// Named finds the member that holds a seat under that name, or nil.
func (t *Table) Named(name string) *Member {
	if i := slices.IndexFunc(t.Members, func(m Member) bool { return m.Name == name }); i >= 0 {
		return &t.Members[i]
	}
	return nil
}

// Copies is the number of replicas that a group should have.
func (t *Table) Copies(id ident.Shard) int {
	return t.copies(id, count(t.Members, func(m Member) bool { return m.State == Active }))
}

// copies counts the members that drain too. A drain begins only if enough others are left, but
// one of those may be removed meanwhile. The group then lacks a replica, or keeps the one that was to leave.
func (t *Table) copies(id ident.Shard, active int) int {
	wanted := min(t.Replicas, len(t.Members))
	if id != ident.Directory {
		return max(1, wanted)
	}
	// It is small, and no repair happens without it, so it gets five replicas where it can.
	if active >= 5 {
		return 5
	}
	return max(1, min(3, max(active, wanted)))
}

// Groups yields every Raft group: the directory first, then the shards.
func (t *Table) Groups(yield func(*Shard) bool) {
	if !yield(&t.Directory) {
		return
	}
	for i := range t.Shards {
		if !yield(&t.Shards[i]) {
			return
		}
	}
}

// Rows is some of a table's rows. Rows are replaced but never deleted, so the
// rows stamped after a version are all that separates it from the present.
type Rows struct {
	Settings *Settings
	Schemas  *Schemas
	Members  []Member
	Shards   []Shard // the directory's group among them
}

// Empty reports whether there are no rows.
func (r Rows) Empty() bool {
	return r.Settings == nil && r.Schemas == nil && len(r.Members)+len(r.Shards) == 0
}

// Stamped returns a copy of the rows, marked as changed by a version.
func (r Rows) Stamped(version uint64) Rows {
	out := Rows{Members: slices.Clone(r.Members), Shards: slices.Clone(r.Shards)}
	if r.Settings != nil {
		out.Settings = new(*r.Settings)
		out.Settings.Stamp = version
	}
	if r.Schemas != nil {
		out.Schemas = &Schemas{r.Schemas.Record, version}
	}
	for i := range out.Members {
		out.Members[i].Stamp = version
	}
	for i := range out.Shards {
		out.Shards[i].Stamp = version
	}
	return out
}

// Since returns the rows that changed after a version. Since(0) is all of them.
func (t *Table) Since(version uint64) Rows {
	var r Rows
	if t.Settings.Stamp > version {
		r.Settings = &t.Settings
	}
	if t.Schemas.Stamp > version {
		r.Schemas = &t.Schemas
	}
	for _, m := range slices.Concat(t.Members, t.Retired) {
		if m.Stamp > version {
			r.Members = append(r.Members, m)
		}
	}
	for s := range t.Groups {
		if s.Stamp > version {
			r.Shards = append(r.Shards, *s)
		}
	}
	return r
}

// With returns the table that has these rows in place of its own, at the given
// version. A nil table has no rows. The result is not checked: see [Table.Check].
func (t *Table) With(version uint64, rows Rows) *Table {
	if t == nil {
		t = new(Table)
	}
	next := &Table{Settings: t.Settings, Version: version, Schemas: t.Schemas, Directory: t.Directory}
	if rows.Settings != nil {
		next.Settings = *rows.Settings
	}
	if rows.Schemas != nil {
		next.Schemas = *rows.Schemas
	}

	for _, m := range overlay(slices.Concat(t.Members, t.Retired), rows.Members, func(m *Member) ident.Node { return m.ID }) {
		if m.State == Retired {
			next.Retired = append(next.Retired, m)
		} else {
			next.Members = append(next.Members, m)
		}
	}
	bySeat := func(a, b Member) int { return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.Admitted, b.Admitted)) }
	slices.SortFunc(next.Members, bySeat)
	slices.SortFunc(next.Retired, bySeat)

	next.Shards = overlay(slices.Clone(t.Shards), rows.Shards, func(s *Shard) ident.Shard { return s.ID })
	if i := slices.IndexFunc(next.Shards, func(s Shard) bool { return s.ID == ident.Directory }); i >= 0 {
		next.Directory = next.Shards[i]
		next.Shards = slices.Delete(next.Shards, i, i+1)
	}
	slices.SortFunc(next.Shards, func(a, b Shard) int { return cmp.Compare(a.Range.Start, b.Range.Start) })

	next.index()
	return next
}

// overlay replaces the rows of base that have a key in changes, and appends the
// rest of changes. It writes to base.
func overlay[R any, K comparable](base, changes []R, key func(*R) K) []R {
	pending := make(map[K]*R, len(changes))
	for i := range changes {
		pending[key(&changes[i])] = &changes[i]
	}
	for i := range base {
		if row, ok := pending[key(&base[i])]; ok {
			base[i] = *row
			delete(pending, key(row))
		}
	}
	for i := range changes {
		if pending[key(&changes[i])] == &changes[i] {
			base = append(base, changes[i])
		}
	}
	return base
}

func (t *Table) index() {
	t.members = make(map[ident.Node]*Member, len(t.Members)+len(t.Retired))
	for _, list := range [][]Member{t.Members, t.Retired} {
		for i := range list {
			t.members[list[i].ID] = &list[i]
		}
	}
	t.shards = make(map[ident.Shard]*Shard, len(t.Shards)+1)
	for s := range t.Groups {
		t.shards[s.ID] = s
	}
}
