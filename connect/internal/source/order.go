package source

import "hash/maphash"

// origins remembers from which partition some recent actors last had a record.
//
// Within a partition, records that were applied before come ahead of all new ones, which is what [client.InOrderNew]
// asks for. But if an actor is in two partitions, a repeat from one can fall between two new records of the other,
// and the second of those would wait for nothing. So a record is sent as new only if the one before it is known
// to be of its own partition. To forget an actor costs it a round trip, and a busy one is seldom forgotten.
type origins [1 << 14]struct {
	actor     uint64
	partition int32
}

var originSeed = maphash.MakeSeed()

// continues notes a record, and reports whether its actor's last one was of the same partition.
func (o *origins) continues(key string, partition int32) bool {
	actor := maphash.String(originSeed, key)
	last := &o[actor%uint64(len(o))]
	same := last.actor == actor && last.partition == partition
	last.actor, last.partition = actor, partition
	return same
}
