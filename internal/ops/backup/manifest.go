// Package backup copies a running cluster to a [Store], and a store to a new cluster.
//
// It runs in the operator's command and speaks the HTTP API, so nodes need no
// access to the store. It knows rows only as bytes with a slice. Why the shards'
// copies fit together is told in package journal, beside the cut.
//
// A backup is
//
//	ID/SLICE-N.zst   the rows of one shard's cut, in parts
//	manifest.json    the cuts, and each part's size and SHA-256
//
// The manifest is written last and has a checksum of its own. So a backup without
// one is incomplete, and with one, any byte that changes is noticed.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

const (
	manifestName     = "manifest.json"
	maxManifestBytes = 1 << 30
)

// The formats of a backup. A command refuses one that is later than its own.
const (
	firstFormat = 1 // its rows go through [journal.FromFirstRelease]
	// A backup of an earlier release's nodes has one of these three, so that their command can restore it.
	earlierFormat = 2
	recordFormat  = 3
	holdsFormat   = 4
	format        = 5
	// unconfirmedFormat is only for a backup with [api.Origin.Unconfirmed], which an earlier command would drop.
	unconfirmedFormat = 6
)

func formatOf(o api.Origin) int {
	if o.ClusterVersion < recordVersion {
		return earlierFormat
	} else if o.ClusterVersion < api.EarlierOriginVersion {
		return recordFormat
	} else if o.ClusterVersion < api.OriginVersion {
		return holdsFormat
	} else if o.Unconfirmed {
		return unconfirmedFormat
	}
	return format
}

// ErrDamaged means that a backup is not as it was written, or was never finished.
var ErrDamaged = errors.New("the backup is damaged or incomplete")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

// Manifest describes a finished backup.
type Manifest struct {
	Format int    `json:"format"`
	ID     string `json:"id"`
	// Began is by the operator's clock. The backup has all that was acknowledged by then.
	Began time.Time `json:"began"`
	api.Origin
	Shards []Shard `json:"shards"` // in order; together they cover every slice
}

// Shard is one cut, and the files that hold it.
type Shard struct {
	api.Cut
	Parts []Part `json:"parts"`
}

// Summary is a manifest in brief.
type Summary struct {
	ID     string    `json:"id"`
	Began  time.Time `json:"began"`
	Shards int       `json:"shards"`
	Files  int       `json:"files"`
	Rows   int64     `json:"rows"`
	Bytes  int64     `json:"bytes"` // as stored
}

// Summary adds the parts up.
func (m *Manifest) Summary() Summary {
	s := Summary{ID: m.ID, Began: m.Began, Shards: len(m.Shards)}
	for _, shard := range m.Shards {
		for _, p := range shard.Parts {
			s.Files, s.Rows, s.Bytes = s.Files+1, s.Rows+p.Rows, s.Bytes+p.Bytes
		}
	}
	return s
}

// manifestFile is a manifest as it is stored, with its checksum.
type manifestFile struct {
	SHA256 string          `json:"sha256"`
	Backup json.RawMessage `json:"backup"`
}

func checksum(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:])
}

func (m *Manifest) encode() []byte {
	inner, _ := json.Marshal(m) // plain structs
	return fmt.Appendf(nil, `{"sha256":%q,"backup":%s}`, checksum(inner), inner)
}

// An id is part of file names, so it must not be able to lead out of the store.
var validID = regexp.MustCompile(`^[0-9A-Za-z-]{1,64}$`)

func decodeManifest(data []byte) (*Manifest, error) {
	var s manifestFile
	if json.Unmarshal(data, &s) != nil || checksum(s.Backup) != s.SHA256 {
		return nil, damaged("%s does not match its checksum", manifestName)
	}
	m := new(Manifest)
	if err := json.Unmarshal(s.Backup, m); err != nil || m.Format < firstFormat || m.Format > unconfirmedFormat {
		return nil, fmt.Errorf("the backup is of format %d, which this command cannot read; use a newer one", m.Format)
	}
	if !validID.MatchString(m.ID) || !covers(m.Shards) {
		return nil, damaged("%s does not describe a whole cluster", manifestName)
	}
	return m, nil
}

func readManifest(ctx context.Context, store Store) (*Manifest, error) {
	data, err := get(ctx, store, manifestName, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, damaged("there is no %s, so no backup has finished here", manifestName)
	} else if err != nil {
		return nil, err
	}
	return decodeManifest(data)
}

// covers reports whether the shards, in order, have each slice exactly once.
func covers(shards []Shard) bool {
	var next ident.Slice
	for _, s := range shards {
		if s.Start != next || s.End <= s.Start {
			return false
		}
		next = s.End
	}
	return next == ident.Slices
}
