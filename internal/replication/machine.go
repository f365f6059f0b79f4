package replication

import (
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Machine is what a group replicates. It must be deterministic, and keep all
// its state in its rows and in [Tx.Meta].
type Machine interface {
	// Spans lists the rows that a shard owns, in key order. A snapshot copies
	// exactly these.
	Spans(Descriptor) []Span
	// Apply runs one committed command, and its result goes to the proposer. To
	// reject a command is a result; an error takes the disk out of service.
	// What concerns slices outside the descriptor's range must have no effect.
	Apply(tx *Tx, command []byte) (result any, err error)
}

// Tx is one command's access to its shard. Its writes land together or not at all.
type Tx struct {
	Read       disk.Reader // does not see Write
	Write      *disk.Batch
	Descriptor *Descriptor
	// Meta is a small value that belongs to the shard as a whole. Apply may
	// replace it, but not change its bytes. Both halves of a split inherit it.
	Meta []byte
	// Opening is as in [Status].
	Opening uint64
	// Cache is whatever the last Apply left here, or nil if the rows may since have
	// changed by other means. It should stay within CacheBytes.
	Cache      any
	CacheBytes int

	purgesLog bool
	room      applyRoom
}

// Hold counts memory that Apply needs beyond the command's own bytes, until its writes have
// landed. It waits if the node's other replicas have taken the room.
func (tx *Tx) Hold(bytes int) { tx.room.take(bytes, true) }

// TryHold is [Tx.Hold], but reports false where that would wait.
func (tx *Tx) TryHold(bytes int) bool { return tx.room.take(bytes, false) }

// Purge asks that what has been replaced or deleted in some spans should leave the disk:
// see [disk.Batch.Purge]. The log has it too. So that is truncated up to this command, and
// purged, as soon as every replica has it.
func (tx *Tx) Purge(spans ...Span) {
	purgeSpans(tx.Write, spans...)
	tx.purgesLog = true
}

// Span is the keys from Start up to, but not including, End.
type Span = disk.Span

// scan calls visit for the rows of the spans, starting at from, until it
// returns false. The bytes are valid only during the call.
func scan(r disk.Reader, spans []Span, from []byte, visit func(key, value []byte) bool) error {
	for _, span := range spans {
		it, err := r.NewIter(span)
		if err != nil {
			return err
		}
		more := true
		for ok := it.SeekGE(from); ok && more; ok = more && it.Next() {
			value, err := it.Value()
			if err != nil {
				it.Close()
				return err
			}
			more = visit(it.Key(), value)
		}
		if err := it.Close(); err != nil || !more {
			return err
		}
	}
	return nil
}
