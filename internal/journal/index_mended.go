package journal

import (
	"encoding/binary"
	"slices"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Once a job has met a wrong entry of a built index, others are likely, and queries wait for the job's end. The job
// mends that entry, and so takes away the evidence. So it first leaves a note in every slice, for later hosts and both halves of a split.

// mendedName is that of the note. It has a [mendedBy] for each such index: the job's id, and 8 bytes.
var mendedName = []byte{byte(sweepIndexChecks), 'm'}

const mendedSize = 1 + 8

// noteMended fails only if the session is over.
func (s *Session) noteMended(m mendedBy) error {
	w := &s.indexWork
	if _, noted := w.mended.LoadOrStore(m, true); noted || !s.mayWrite(checkedIndexVersion) ||
		m.job == sweepIndexes && (!s.declares(m.index) || slices.Contains(w.unbuilt, m.index)) { // as the catalog says already
		return nil
	}
	var all catalogGroup
	for slice := s.desc.Range.Start; slice < s.desc.Range.End; slice++ {
		all.slices = append(all.slices, uint32(slice))
	}
	if s.commit(s.ctx, func(e *pb.Entry) { e.SliceRows = append(e.SliceRows, all.put(mendedName, w.note())) }) == nil {
		return ErrEnded
	}
	return nil
}

func (w *indexWork) note() []byte {
	var parts [][]byte
	for key := range w.mended.Range {
		m := key.(mendedBy)
		parts = append(parts, binary.BigEndian.AppendUint64([]byte{byte(m.job)}, m.index))
	}
	slices.SortFunc(parts, slices.Compare)
	return slices.Concat(parts...)
}

// recall takes in a slice's note, and returns as much of it as still holds.
func (w *indexWork) recall(c sliceCatalog) (kept []byte) {
	for part := range slices.Chunk([]byte(c.mended), mendedSize) {
		if len(part) == mendedSize && c.unfinished&(1<<part[0]) != 0 {
			w.mended.Store(mendedBy{sweepID(part[0]), binary.BigEndian.Uint64(part[1:])}, true)
			kept = append(kept, part...)
		}
	}
	return kept
}
