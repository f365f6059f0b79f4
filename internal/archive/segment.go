package archive

import (
	"context"
	"crypto/rand"

	"github.com/keelhaul/keelhaul/internal/replication"
)

// Segment is one object with entries of many shards.
type Segment struct {
	Object
	Chunks []Chunk `json:"chunks"` // those of one generation are in order
}

// Chunk is one run of entries. It is compressed by itself, and the sums prove it,
// so that a standby fetches only the bytes of its shard.
type Chunk struct {
	Generation uint64               `json:"generation,string"`
	After      replication.Position `json:"after"`
	Through    replication.Position `json:"through"`
	Offset     int                  `json:"offset"`
	Bytes      int                  `json:"bytes"`
}

const (
	segmentsDir = "segments/"
	// objectFull is the size at which a segment or a base's part takes no more.
	objectFull = 4 << 20
)

// SegmentWriter gathers a segment in memory. The zero value is empty.
type SegmentWriter struct {
	data   []byte
	chunks []Chunk
}

// Empty reports whether it has no chunk.
func (w *SegmentWriter) Empty() bool { return len(w.chunks) == 0 }

// Full reports whether it should be stored before more is added, if a segment's usual size is halved so many times.
func (w *SegmentWriter) Full(halvings int) bool { return len(w.data) >= objectFull>>halvings }

// AddRun puts a chunk in a segment. Its Offset and Bytes are filled in.
func (a *Archive) AddRun(w *SegmentWriter, c Chunk, run replication.Run) {
	c.Offset = len(w.data)
	w.data = a.encoder.EncodeAll(run, w.data)
	c.Bytes = len(w.data) - c.Offset
	w.chunks = append(w.chunks, c)
}

// PutSegment stores a segment for the record of that number, and empties the writer.
func (a *Archive) PutSegment(ctx context.Context, w *SegmentWriter, record uint64) (Segment, error) {
	object, err := a.put(ctx, numbered(segmentsDir, record)+"-"+randomName(), w.data)
	s := Segment{object, w.chunks}
	*w = SegmentWriter{}
	return s, err
}

func randomName() string { return rand.Text()[:12] }

// Fetched is a segment in memory, which has been checked.
type Fetched struct {
	Segment
	data []byte
}

// Fetch reads a segment.
func (a *Archive) Fetch(ctx context.Context, s Segment) (Fetched, error) {
	data, err := a.get(ctx, s.Object)
	return Fetched{s, data}, err
}

// Run returns the entries of one of a segment's chunks.
func (a *Archive) Run(f Fetched, c Chunk) (replication.Run, error) {
	var packed []byte
	if c.Offset >= 0 && c.Bytes >= 0 && c.Bytes <= len(f.data)-c.Offset {
		packed = f.data[c.Offset:][:c.Bytes]
	}
	return a.Unpack(f.Name, c, packed)
}

// FetchChunk reads only a chunk's bytes of a segment, for [Archive.Unpack].
func (a *Archive) FetchChunk(ctx context.Context, segment string, c Chunk) ([]byte, error) {
	if c.Offset < 0 || c.Bytes < 1 || c.Bytes > maxUnpacked {
		return nil, nil
	}
	return checked(segment, func() ([]byte, error) {
		return a.store.GetRange(ctx, segment, int64(c.Offset), int64(c.Bytes))
	})
}

// Unpack returns a chunk's entries, if the bytes are those.
func (a *Archive) Unpack(segment string, c Chunk, packed []byte) (replication.Run, error) {
	run, err := a.decoder.DecodeAll(packed, nil)
	if err == nil && replication.Run(run).Leads(c.After, c.Through) {
		return run, nil
	}
	return nil, Damaged("%s does not hold entries %d to %d of their log", segment, c.After.Index+1, c.Through.Index)
}
