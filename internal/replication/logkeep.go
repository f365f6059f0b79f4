package replication

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A replica that was away comes back by the log, or by a copy of its shard. A byte of either costs about the same,
// and the log lets it vote sooner. So the others keep their logs for it until one of these holds:
//
//   - The log has outgrown its shard, so that a copy is cheaper.
//   - It has had erased data for [erasureWait].
//   - The node's logs together have outgrown the disk's room, or the memory for their index. Only as many shards
//     as it takes then lose theirs, so that the return needs a few copies and not all.

const (
	// cheapLogs is how much all logs may take, in equal shares, however small their shards are.
	cheapLogs = 1 << 30
	// erasureWait is how long a log may put off the purge of what it holds.
	erasureWait = tick(disk.PurgeEvery / 2 / tickEvery)
	// memoryPerEntry keeps [raftLog.sums] within a third of [Config.Memory], which mostly lies idle while logs are long.
	memoryPerEntry = 32
)

// logKeeper decides for how long one log is worth keeping. It does no I/O.
type logKeeper struct {
	shardBytes int  // as last weighed
	weighedAt  int  // the log's bytes then
	weighing   bool // a weight has been asked for
	useless    bool // it has been dropped, so whoever it was kept for needs a copy anyway

	erasure      uint64 // the earliest that the log is known to hold, or one that it no longer does
	erasureSince tick
}

// logFacts is how a log stands.
type logFacts struct {
	bytes     int
	truncated uint64
	floor     uint64 // the last entry that every replica has
	erasure   uint64 // the last entry that asked for a purge
}

// outlived reports whether the log should be dropped. Up to cheap bytes, only an erasure can say so.
func (k *logKeeper) outlived(l logFacts, cheap int, now tick) bool {
	if k.erasure <= l.truncated {
		k.erasure, k.erasureSince = l.erasure, now
	}
	k.useless = k.useless && l.floor < l.truncated
	k.weighedAt = min(k.weighedAt, l.bytes)
	return k.erasure > l.truncated && now-k.erasureSince >= erasureWait ||
		k.useless && l.bytes > cheap || k.weighedAt > max(cheap, k.shardBytes)
}

// wantsWeight reports whether to weigh the shard now: whenever a log of at least from bytes has grown by an eighth.
func (k *logKeeper) wantsWeight(bytes, from int) bool {
	if k.weighing || k.useless || bytes < from || bytes <= k.weighedAt+k.weighedAt/8 {
		return false
	}
	k.weighing = true
	return true
}

func (k *logKeeper) weighed(shardBytes, logBytes int) {
	k.shardBytes, k.weighedAt, k.weighing = shardBytes, logBytes, false
}

// truncated follows each truncation.
func (k *logKeeper) truncated(index, floor uint64) { k.useless = k.useless || index > floor }

// worth is the bytes of copying that the log saves.
func (k *logKeeper) worth() int {
	if k.useless {
		return 0
	}
	return k.shardBytes
}

// logSize is what logs take of a disk and of memory.
type logSize struct{ bytes, entries int }

func (s logSize) plus(o logSize) logSize  { return logSize{s.bytes + o.bytes, s.entries + o.entries} }
func (s logSize) minus(o logSize) logSize { return logSize{s.bytes - o.bytes, s.entries - o.entries} }

// keptLog is one log, as [logBudget] sees it.
type keptLog struct {
	shard ident.Shard
	size  logSize
	spare logSize // what dropping it would free, since no copy that is under way needs that
	worth int
}

// logBudget shares a node's room among its logs. It is the ticker's own.
type logBudget struct {
	total    logSize
	dropping []ident.Shard
}

// review chooses the logs to drop: those that save the least copying for each of their bytes, until the rest fit.
// One that is within an equal share is safe, so that a replica which is only a moment behind never needs a copy.
func (b *logBudget) review(logs []keptLog, limit logSize) {
	b.total, b.dropping = logSize{}, nil
	for _, l := range logs {
		b.total = b.total.plus(l.size)
	}
	if b.total.bytes <= limit.bytes && b.total.entries <= limit.entries {
		return
	}
	slices.SortFunc(logs, func(x, y keptLog) int {
		return cmp.Or(cmp.Compare(float64(x.worth)*float64(y.size.bytes), float64(y.worth)*float64(x.size.bytes)),
			cmp.Compare(y.size.bytes, x.size.bytes), cmp.Compare(x.shard, y.shard))
	})
	left := b.total
	for _, l := range logs {
		if left.bytes > limit.bytes && l.size.bytes > limit.bytes/len(logs) ||
			left.entries > limit.entries && l.size.entries > limit.entries/len(logs) {
			b.dropping, left = append(b.dropping, l.shard), left.minus(l.spare)
		}
	}
}

func (b *logBudget) drops(shard ident.Shard) bool { return slices.Contains(b.dropping, shard) }
