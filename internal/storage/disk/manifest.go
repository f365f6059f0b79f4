package disk

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble's manifest says which tables make up the store, so without it sound tables are worth nothing.
// Yet each addition rewrites the sector of the last, and its only check is a CRC, over keys that users chose.
//
// So the manifest has a copy. Each addition is fsynced there first, as a piece with a SHA-256, and only
// then written to the manifest. A reader takes the copy as far as its pieces are sound, and the rest from
// the manifest. Only one of the two is ever being written, and so:
//
//   - If the copy is sound it has all that the manifest has, and no byte of that is used, torn or not.
//   - If its last piece is torn, the manifest has not been given that piece, and is whole.
//   - If it is damaged or missing, as in folder format 2, the manifest makes up for it.
//
// A piece is: sum:32 length:8 data, where the sum covers the offset in the manifest and the data.
const (
	copySuffix      = ".copy"
	pieceHeaderSize = sha256.Size + 8

	// manifestBytes is the size from which Pebble may begin a new manifest. Both files are read whole.
	manifestBytes = 256 << 10
)

// withManifestCopy keeps and reads the copy, out of Pebble's sight.
type withManifestCopy struct{ vfs.FS }

func (w withManifestCopy) isManifest(path string) bool {
	return strings.HasPrefix(w.PathBase(path), "MANIFEST-")
}

func pieceSum(offset int, data []byte) []byte {
	h := sha256.New()
	h.Write(binary.BigEndian.AppendUint64(nil, uint64(offset)))
	h.Write(data)
	return h.Sum(nil)
}

// soundPieces returns the start of the manifest that a copy holds.
func soundPieces(file []byte) (manifest []byte) {
	for len(file) >= pieceHeaderSize {
		length, rest := binary.BigEndian.Uint64(file[sha256.Size:]), file[pieceHeaderSize:]
		if length > uint64(len(rest)) || !bytes.Equal(file[:sha256.Size], pieceSum(len(manifest), rest[:length])) {
			break
		}
		manifest, file = append(manifest, rest[:length]...), rest[length:]
	}
	return manifest
}

func (w withManifestCopy) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if !w.isManifest(path) {
		return w.FS.Open(path, options...)
	}
	pieces, copyErr := w.readAll(path + copySuffix)
	own, err := w.readAll(path)
	manifest := soundPieces(pieces)
	switch {
	case copyErr != nil && !IsDamage(copyErr):
		return nil, copyErr
	case err != nil && (!IsDamage(err) || copyErr != nil || len(manifest) == 0):
		return nil, err
	}
	return vfs.NewMemFile(append(manifest, own[min(len(own), len(manifest)):]...)), nil
}

func (w withManifestCopy) readAll(path string) ([]byte, error) {
	f, err := w.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

func (w withManifestCopy) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := w.FS.Create(path, c)
	if err != nil || !w.isManifest(path) {
		return file, err
	}
	pieces, err := w.FS.Create(path+copySuffix, c)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &manifestFile{File: file, pieces: pieces}, nil
}

func (w withManifestCopy) Remove(path string) error {
	if w.isManifest(path) {
		_ = w.FS.Remove(path + copySuffix) // there may be none
	}
	return w.FS.Remove(path)
}

func (w withManifestCopy) Unwrap() vfs.FS { return w.FS }

// manifestFile holds what Pebble writes until that is synced. What never is, has no effect on the store.
type manifestFile struct {
	vfs.File
	pieces  vfs.File
	offset  int
	pending []byte
}

func (f *manifestFile) Write(p []byte) (int, error) {
	f.pending = append(f.pending, p...)
	return len(p), nil
}

func (f *manifestFile) Sync() error {
	data := f.pending
	piece := binary.BigEndian.AppendUint64(pieceSum(f.offset, data), uint64(len(data)))
	f.offset, f.pending = f.offset+len(data), nil
	if err := writeSynced(f.pieces, append(piece, data...)); err != nil {
		return err
	}
	return writeSynced(f.File, data)
}

func (f *manifestFile) SyncData() error { return f.Sync() }

func (f *manifestFile) Close() error { return errors.Join(f.pieces.Close(), f.File.Close()) }

func writeSynced(f vfs.File, data []byte) error {
	if _, err := f.Write(data); err != nil {
		return err
	}
	return f.Sync()
}
