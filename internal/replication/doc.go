// Package replication runs many Raft groups on one disk and one network. It
// knows nothing of actors: a [Machine] gives commands their meaning, and a
// [Lead] is the right to propose them.
//
// There is no central loop. Whoever has news for a group (a connection's
// reader, the log writer, a proposer, the ticker) locks it, tells Raft, and
// hands the resulting work to three kinds of queue, none of which blocks:
//
//	             ┌─▶ transport: one connection a peer, for all groups
//	news ▶ group ┼─▶ writer:    one sync at a time, for all groups
//	             └─▶ applier:   one goroutine a group
//
// Each queue takes all that has gathered when it comes round, so batches grow
// with the load. A leader's own sync runs beside its followers', and any majority
// of them will do. Under a light load two queues are woken a little late, so that they
// batch too: see scheduler.go for a leader's proposals, and lazy.go for a follower's applier.
//
// What may leave a node before a sync, and why, is listed in unsynced.go.
//
// A follower is sent only what it says it has room for, and fetches the rest; see feed.go.
//
// A replica has a simple life: it is opened from rows on disk, runs, and stops.
// Whatever changes it from outside (a snapshot, removal, a forced recovery)
// stops it, rewrites its rows in one atomic step, and opens it again, which is
// also all that recovery from a crash does. There is no half-made replica: a
// node that lacks one does not take part in the group, and so cannot vote.
package replication
