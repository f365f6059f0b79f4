// Package archive is the stored form of a cluster's continuous archive: its shards' Raft logs, and enough
// snapshots to rebuild any shard as it stood at any second of the last days.
//
//	records/N    what each step has added, and the cut that it completes
//	segments/N-  the entries that one node shipped for record N
//	bases/N-/    all rows of one shard, from which its entries in record N and later go on
//	origins/     the cluster's settings and schemas
//	pruned/      how far back the archive still reaches
//	pins/        the cuts that promotions are about to seal
//	marks/       by which a node knows that it sees the place that the others do
//	write-probe  by which a node tests its way to the store
//	standbys/    by which a standby asks the cluster to agree to it
//	standby      the same, for a cluster below [LeaseVersion]
//	stopped/     by which a standby learns that the cluster which it has sealed off works no more
//	left/        by which a recovered cluster learns of an `archive stop` that its survivors had missed
//
// Only records count. Each is created under the next number, which one writer wins, and only after all that it
// names is stored. So a writer may die, or be replaced without knowing it, at any moment, and leave only litter.
// A record has its own checksum and its predecessor's, and that of each object that it names.
//
// Package shipping writes an archive from the nodes, package replay rebuilds a cut from one, and package standby
// keeps another cluster at the newest.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

// format begins every document. A program refuses another's.
const format = 1

// maxUnpacked bounds anything that is read. Each part is full at a few MiB, and its last piece may be an entry.
const maxUnpacked = 4 * limits.Entry

// ErrDamaged means that something is missing from an archive, or is not as it was written.
var ErrDamaged = errors.New("the archive is damaged")

// Damaged makes an [ErrDamaged].
func Damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Archive reads and writes one. It is safe for concurrent use.
type Archive struct {
	store   objects.Store
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// In returns the archive in a store, which may be empty.
func In(store objects.Store) *Archive {
	// Both fail only on bad options.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
		zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxUnpacked), zstd.WithDecoderConcurrency(0))
	return &Archive{store, encoder, decoder}
}

// Marked confines a folder to where it has a mark. A request that would reach any other
// fails with [ErrNoMark].
func Marked(store objects.Store, mark string) objects.Store {
	return objects.OnlyWith(store, "marks/"+mark, ErrNoMark)
}

// Object names a stored file, and proves it.
type Object struct {
	Name   string `json:"name"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func (a *Archive) put(ctx context.Context, name string, data []byte) (Object, error) {
	if err := a.store.Put(ctx, name, data); err != nil {
		return Object{}, fmt.Errorf("cannot write %s: %w", name, err)
	}
	return Object{name, int64(len(data)), digest(data)}, nil
}

func (a *Archive) read(ctx context.Context, name string) ([]byte, error) {
	return checked(name, func() ([]byte, error) { return a.store.Get(ctx, name, maxUnpacked) })
}

// missing is the [ErrDamaged] of a file that is not there.
type missing struct{ error }

func (m missing) Unwrap() error { return m.error }

// checked makes a read of a name that a record has given.
func checked(name string, read func() ([]byte, error)) ([]byte, error) {
	if !fs.ValidPath(name) {
		return nil, Damaged("%q is not in it", name)
	}
	data, err := read()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, missing{Damaged("%s is missing", name)}
	} else if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", name, err)
	}
	return data, nil
}

// get returns an object only if it is as it was written.
func (a *Archive) get(ctx context.Context, o Object) ([]byte, error) {
	data, err := a.read(ctx, o.Name)
	switch {
	case err != nil:
		return nil, err
	case int64(len(data)) != o.Bytes:
		return nil, Damaged("%s has %d bytes, not %d", o.Name, len(data), o.Bytes)
	case digest(data) != o.SHA256:
		return nil, Damaged("%s does not match its checksum", o.Name)
	}
	return data, nil
}

func (a *Archive) list(ctx context.Context, dir string) ([]string, error) {
	names, err := a.store.List(ctx, dir)
	if err != nil {
		return nil, fmt.Errorf("cannot list %s: %w", dir, err)
	}
	return names, nil
}

// encode makes a document: the SHA-256 of the rest, the format, and compressed JSON.
func (a *Archive) encode(value any) []byte {
	text, _ := json.Marshal(value) // plain structs
	body := a.encoder.EncodeAll(text, []byte{format})
	sum := sha256.Sum256(body)
	return append(sum[:], body...)
}

func (a *Archive) decode(name string, data []byte, value any) error {
	if len(data) <= sha256.Size {
		return Damaged("%s is cut short", name)
	}
	body := data[sha256.Size:]
	if sum := sha256.Sum256(body); !bytes.Equal(sum[:], data[:sha256.Size]) {
		return Damaged("%s does not match its checksum", name)
	}
	if body[0] != format {
		return fmt.Errorf("%s is of format %d, which this program cannot read; use a newer one", name, body[0])
	}
	text, err := a.decoder.DecodeAll(body[1:], nil)
	if err != nil || json.Unmarshal(text, value) != nil {
		return Damaged("%s is not what its name says", name)
	}
	return nil
}

func (a *Archive) getDocument(ctx context.Context, o Object, value any) error {
	data, err := a.get(ctx, o)
	if err != nil {
		return err
	}
	return a.decode(o.Name, data, value)
}

// PutOrigin stores a cluster's settings.
func (a *Archive) PutOrigin(ctx context.Context, origin api.Origin) (Object, error) {
	data := a.encode(origin)
	return a.put(ctx, "origins/"+digest(data), data)
}

// Origin reads the settings of a record's cluster.
func (a *Archive) Origin(ctx context.Context, r *Record) (origin api.Origin, err error) {
	err = a.getDocument(ctx, r.Origin, &origin)
	return origin, err
}

// Mark checks that the store will do, and leaves a file in it for [Archive.Sees].
func (a *Archive) Mark(ctx context.Context, mark string) error {
	if err := a.store.Probe(ctx); err != nil {
		return err
	}
	if _, err := a.put(ctx, "marks/"+mark, []byte(mark)); err != nil {
		return err
	}
	marks, err := a.list(ctx, "marks/")
	if err == nil && !slices.Contains(marks, mark) {
		err = errors.New("the store does not list a file that it has just taken, so no record would be found")
	}
	return err
}

// WriteProbe is a file that nodes replace, to find out whether they can write.
const WriteProbe = "write-probe"

// TakesWrites fails unless the store takes a small one.
func (a *Archive) TakesWrites(ctx context.Context) error {
	_, err := a.put(ctx, WriteProbe, []byte("\n"))
	return err
}

// ErrNoMark means that a store lacks the file which [Archive.Mark] left.
var ErrNoMark = errors.New("the place has been emptied, or is not the same on all nodes; " +
	"mend that, and run `keelhaul archive start` again")

// Sees fails unless the store has that mark.
func (a *Archive) Sees(ctx context.Context, mark string) error { return Sees(ctx, a.store, mark) }

// Sees fails unless a store has that mark.
func Sees(ctx context.Context, store objects.Store, mark string) error {
	_, err := (&Archive{store: store}).read(ctx, "marks/"+mark)
	if errors.Is(err, ErrDamaged) || errors.Is(err, ErrNoMark) {
		return ErrNoMark
	}
	return err
}

// A request stays in the place after its standby is gone. So it is named by the mark of the start that it is meant for,
// and only a standby that still runs can ask an archive that has been started again.
const standbysDir, unmarkedRequest = "standbys/", "standby"

// AskToFollow tells the archive's cluster that it has a standby. [Record.Followed] is the answer.
func (a *Archive) AskToFollow(ctx context.Context, mark string) error {
	for _, name := range []string{standbysDir + mark, unmarkedRequest} {
		if _, err := a.put(ctx, name, []byte("A standby follows this archive.\n")); err != nil {
			return err
		}
	}
	return nil
}

// AskedToFollow is false also if the store does not answer. Below [LeaseVersion] the standby may name no mark.
func (a *Archive) AskedToFollow(ctx context.Context, mark string, clusterVersion uint32) bool {
	name := standbysDir + mark
	if clusterVersion < LeaseVersion {
		name = unmarkedRequest
	}
	_, err := a.read(ctx, name)
	return err == nil
}
