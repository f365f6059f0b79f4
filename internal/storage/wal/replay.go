package wal

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/files"
)

// ErrDamaged says that the log has lost something that had been fsynced.
var ErrDamaged = errors.New("the log is damaged")

const readBuffer = 256 << 10

// A Record is one that was read back. Its data is valid until the next is read.
type Record struct {
	At   Position
	Data []byte
}

// Replay calls visit for each record from the start of a segment or a [Log.Cut], until that returns
// false or the log ends. It changes no file, and leaves out empty records.
//
// The log ends at its first bad frame. If that is the last that was written, a crash may have
// torn it, and nobody was told that it was durable. Otherwise the error is [ErrDamaged].
// Damage to the very last frame cannot be told from a crash, unless its end was recorded: see closed.go.
func Replay(f Folder, from Position, visit func(Record) bool) error {
	_, err := replay(f, from, visit)
	return err
}

func replay(f Folder, from Position, visit func(Record) bool) (end Position, _ error) {
	r := replayer{Folder: f, signer: newSigner(f.Secret), at: from}
	for {
		switch outcome, err := r.readSegment(visit); {
		case err != nil || outcome == stopped:
			return r.at, err
		case outcome == badFrame:
			return r.at, r.checkEnd()
		}
		r.at = Position{Segment: r.at.Segment + 1}
	}
}

type replayer struct {
	Folder
	signer signer
	at     Position // of the next frame
	frame  []byte
}

// outcome is why the reading of a segment ended.
type outcome int

const (
	stopped outcome = iota
	segmentEnded
	badFrame
)

func (r *replayer) damaged(segment uint64, how string, args ...any) error {
	return fmt.Errorf("%w: %s %s", ErrDamaged, r.FS.PathBase(r.path(segment)), fmt.Sprintf(how, args...))
}

func (r *replayer) readSegment(visit func(Record) bool) (outcome, error) {
	file, err := r.FS.Open(r.path(r.at.Segment))
	if errors.Is(err, fs.ErrNotExist) {
		return stopped, r.damaged(r.at.Segment, "is missing")
	} else if err != nil {
		return stopped, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return stopped, err
	}
	size := info.Size()
	if size == 0 || size < r.at.Offset {
		return stopped, r.damaged(r.at.Segment, "has been cut short")
	}
	in := bufio.NewReaderSize(io.NewSectionReader(file, r.at.Offset, size-r.at.Offset), int(min(size, readBuffer)))
	ours := r.signer.marker(r.at.Segment)
	for size-r.at.Offset >= headerSize {
		header, err := in.Peek(headerSize)
		if err != nil {
			return stopped, err
		}
		marker, shape := parseHeader(header)
		if !bytes.Equal(marker, ours) || shape.length > size-r.at.Offset-headerSize {
			break
		}
		r.frame = slices.Grow(r.frame[:0], headerSize+int(shape.length))[:headerSize+shape.length]
		if _, err := io.ReadFull(in, r.frame); err != nil {
			return stopped, err
		}
		if !r.signer.genuine(r.frame, r.at) {
			break
		}
		for i, end := headerSize, unpadded(r.frame); i < end; {
			size, n := binary.Uvarint(r.frame[i:]) // sound, since the frame is genuine
			start := i + n
			i = start + int(size)
			if size > 0 && !visit(Record{r.at.Add(start), r.frame[start:i:i]}) {
				return stopped, nil
			}
		}
		if r.at = r.at.Add(len(r.frame)); shape.last {
			return segmentEnded, nil
		}
	}
	return badFrame, r.checkSize(file, size)
}

// checkSize fails if the segment is shorter than it was made. No crash does that: the file had its
// size, fsynced, before it had a frame. The first frame says how long, unless that is itself the
// bad one. It may then be half written, so all that we know is that a file has room for a sector.
func (r *replayer) checkSize(file files.File, size int64) error {
	header := make([]byte, headerSize)
	promised := int64(sector)
	if size >= headerSize {
		if n, err := file.ReadAt(header, 0); n < headerSize {
			return err
		}
		if marker, shape := parseHeader(header); bytes.Equal(marker, r.signer.marker(r.at.Segment)) && r.at.Offset > 0 {
			promised = shape.fileSize
		}
	}
	if size < promised {
		return r.damaged(r.at.Segment, "has been cut short, to %d bytes", size)
	}
	return nil
}

// unpadded is an offset in a frame from which on it has only zeros, and so no record begins.
func unpadded(frame []byte) int {
	var zeros [64]byte
	for bytes.HasSuffix(frame, zeros[:]) {
		frame = frame[:len(frame)-len(zeros)]
	}
	return len(frame)
}

// checkEnd fails if any frame was begun after the bad one, which had then been fsynced,
// or if the log reached further when it was last closed.
func (r *replayer) checkEnd() error {
	ends, err := r.closedAt()
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(ends, r.at.Before); i >= 0 {
		return r.damaged(r.at.Segment, "cannot be read from byte %d, though the log had reached byte %d of segment %d", r.at.Offset, ends[i].Offset, ends[i].Segment)
	}
	numbers, err := r.segments()
	if err != nil {
		return err
	}
	for _, n := range numbers {
		from := Position{Segment: n}
		if n < r.at.Segment {
			continue
		} else if n == r.at.Segment {
			from = r.at.Add(1)
		}
		if found, err := r.findMarker(from); err != nil {
			return err
		} else if found {
			return r.damaged(r.at.Segment, "cannot be read from byte %d, though it had been fsynced further", r.at.Offset)
		}
	}
	return nil
}

// findMarker reports whether a segment has its marker anywhere from a position on.
func (r *replayer) findMarker(from Position) (bool, error) {
	file, err := r.FS.Open(r.path(from.Segment))
	if err != nil {
		return false, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	marker := r.signer.marker(from.Segment)
	in := bufio.NewReaderSize(io.NewSectionReader(file, from.Offset, math.MaxInt64-from.Offset), int(min(info.Size()+1, readBuffer)))
	for {
		window, err := in.Peek(in.Size())
		switch {
		case bytes.Contains(window, marker):
			return true, nil
		case err == io.EOF:
			return false, nil
		case err != nil:
			return false, err
		}
		_, _ = in.Discard(len(window) - markerSize) // one may lie across the window's end
	}
}

// SyncFiles fsyncs the segments from a position on. A process that was killed may have written a
// frame and not fsynced it. Whoever saves what a [Replay] gives must first make sure that it stays.
func SyncFiles(f Folder, from Position) error {
	numbers, err := f.segments()
	for _, n := range numbers {
		if n >= from.Segment && err == nil {
			var file files.File
			if file, err = f.FS.OpenReadWrite(f.path(n), files.Log); err == nil {
				err = errors.Join(file.Sync(), file.Close())
			}
		}
	}
	return err
}

// Reader reads parts of records that are on the disk, by their positions. It keeps one file open.
// It checks nothing, and a segment that is released may be overwritten under it, so the caller
// needs a checksum of its own.
type Reader struct {
	Folder
	segment uint64
	file    files.File
}

// ReadAt fills p from that position.
func (r *Reader) ReadAt(p []byte, at Position) error {
	if r.file == nil || r.segment != at.Segment {
		r.Close()
		file, err := r.FS.Open(r.path(at.Segment))
		if err != nil {
			return err
		}
		r.segment, r.file = at.Segment, file
	}
	if n, err := r.file.ReadAt(p, at.Offset); n < len(p) {
		return err
	}
	return nil
}

// Close releases the file. The reader may be used again.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // nothing was written
		r.file = nil
	}
}
