package disk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// recovery brings a store from its last checkpoint up to the end of its log.
type recovery struct {
	store *Store
	start replayStart // zero if the store is new
	// passed, unless nil, is told of each segment before which all has been replayed.
	passed func(segment uint64) error
}

// newRecovery finds where replay begins, and gives the store its log's secret.
func newRecovery(s *Store) (*recovery, error) {
	r := &recovery{store: s}
	err := get(s, replayKey, r.start.decode)
	s.segments.Secret = r.start.secret
	return r, err
}

// run replays the log. If that is damaged it returns [wal.ErrDamaged], and leaves the store
// with its rows as they were at some earlier moment.
func (r *recovery) run() error {
	if err := r.checkReach(); err != nil {
		return err
	}
	var stopped error
	segment := r.start.from.Segment
	quoted := wal.Reader{Folder: r.store.segments}
	defer quoted.Close()
	err := wal.Replay(r.store.segments, r.start.from, func(record wal.Record) bool {
		if r.passed != nil && record.At.Segment > segment {
			segment = record.At.Segment
			quoted.Close() // a file that is open keeps its room
			if stopped = r.passed(segment); stopped != nil {
				return false
			}
		}
		r.store.admit()
		stopped = r.store.replay(record, &quoted)
		return stopped == nil
	})
	return cmp.Or(stopped, err)
}

// checkReach fails unless the log can be read at least as far as the tables reach. To replay
// less would put old rows on top of some new ones and not others, and make a state that never was.
func (r *recovery) checkReach() error {
	var reach wal.Position
	err := get(r.store, reachKey, func(row []byte) (err error) {
		reach, err = decodePosition(row)
		return err
	})
	if r.store.commits.reach(reach); err != nil || !r.start.from.Before(reach) {
		return err
	}
	reached := false
	err = wal.Replay(r.store.segments, r.start.from, func(record wal.Record) bool {
		reached = !record.At.Before(reach)
		return !reached
	})
	if err == nil && !reached {
		err = fmt.Errorf("%w: it ends before byte %d of segment %d, which had been fsynced", wal.ErrDamaged, reach.Offset, reach.Segment)
	}
	return err
}

// checkIngested fails if the log goes on from an ingestion that the tables lack. See [Disk.Ingest].
func checkIngested(r Reader) error {
	var ingested, logged []byte
	err := errors.Join(
		get(r, ingestedKey, func(row []byte) error { ingested = bytes.Clone(row); return nil }),
		get(r, ingestLoggedKey, func(row []byte) error { logged = bytes.Clone(row); return nil }))
	if err == nil && bytes.Compare(ingested, logged) < 0 {
		err = fmt.Errorf("%w: it has lost the tables of a snapshot", ErrCorrupt)
	}
	return err
}

// keepGreatest is the store's only merge operator. Its name is part of the format. In stores of
// folder formats 2 and 3, every batch has merged its position into the row at [reachKey].
var keepGreatest = &pebble.Merger{
	Name: "keelhaul.greatest",
	Merge: func(_, value []byte) (pebble.ValueMerger, error) {
		return &greatest{bytes.Clone(value)}, nil
	},
}

type greatest struct{ value []byte }

func (g *greatest) MergeNewer(value []byte) error {
	if bytes.Compare(value, g.value) > 0 {
		g.value = append(g.value[:0], value...)
	}
	return nil
}

func (g *greatest) MergeOlder(value []byte) error          { return g.MergeNewer(value) }
func (g *greatest) Finish(bool) ([]byte, io.Closer, error) { return g.value, nil, nil }
