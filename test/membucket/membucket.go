// Package membucket is an object store in memory, which misbehaves on request. It works under virtual time.
package membucket

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

// Bucket holds the files. The zero value is empty and sound.
type Bucket struct {
	mu      sync.Mutex
	files   map[string][]byte
	weather Weather
	shown   *Bucket // unless nil, the one whose files are reached in place of these
}

// Weather is how a bucket treats those who reach it through [Bucket.Remote].
type Weather struct {
	Rand  *rand.Rand    // needed for any of the rest but the silences
	Delay time.Duration // at most, before a request and again before its answer
	// Fails is the share of requests that fail. Half of those writes are made all the same, some of them seconds later.
	Fails float64
	// Silent has each request wait until its caller gives up.
	Silent bool
	// SilentToWrites does so only with writes.
	SilentToWrites bool
}

// Set changes the weather.
func (b *Bucket) Set(w Weather) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.weather = w
}

// Show has [Bucket.Remote] lead to another bucket's files, in this one's weather.
func (b *Bucket) Show(other *Bucket) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.shown = other
}

// Files returns a copy of what the bucket holds. The contents must not be changed.
func (b *Bucket) Files() map[string][]byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.files)
}

// Clone returns another bucket with the same files.
func (b *Bucket) Clone() *Bucket { return &Bucket{files: b.Files()} }

func (b *Bucket) write(name string, data []byte, replace bool) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, taken := b.files[name]; taken && !replace {
		return fs.ErrExist
	}
	if b.files == nil {
		b.files = map[string][]byte{}
	}
	b.files[name] = bytes.Clone(data)
	return nil
}

func (b *Bucket) Put(_ context.Context, name string, data []byte) error {
	return b.write(name, data, true)
}

func (b *Bucket) Create(_ context.Context, name string, data []byte) error {
	return b.write(name, data, false)
}

func (b *Bucket) Probe(context.Context) error { return nil }

func (b *Bucket) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	return b.GetRange(ctx, name, 0, limit)
}

func (b *Bucket) GetRange(_ context.Context, name string, offset, limit int64) ([]byte, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	data, found := b.files[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	data = data[min(offset, int64(len(data))):]
	return bytes.Clone(data[:min(limit, int64(len(data)))]), nil
}

func (b *Bucket) List(_ context.Context, dir string) (names []string, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name := range b.files {
		if rest, within := strings.CutPrefix(name, dir); within {
			names = append(names, strings.SplitAfter(rest, "/")[0])
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (b *Bucket) Delete(_ context.Context, name string) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.files, name)
	return nil
}

// Remote is the bucket as a node has it: in the weather, and without the right to delete. Unless dead is nil,
// no request leaves once that reports true.
func (b *Bucket) Remote(dead func() bool) objects.Store { return remote{b, dead} }

type remote struct {
	bucket *Bucket
	dead   func() bool
}

// ErrAway is the failure that the weather brings.
var ErrAway = errors.New("the bucket does not answer")

func (r remote) files() *Bucket {
	r.bucket.mu.Lock()
	defer r.bucket.mu.Unlock()
	return cmp.Or(r.bucket.shown, r.bucket)
}

func (r remote) do(ctx context.Context, writes bool, request func() error) error {
	r.bucket.mu.Lock()
	w := r.bucket.weather
	r.bucket.mu.Unlock()
	switch {
	case r.dead != nil && r.dead():
		return ErrAway
	case w.Silent, w.SilentToWrites && writes:
		<-ctx.Done()
		return ErrAway
	case w.Rand == nil:
		return request()
	}
	delay := func(most time.Duration) time.Duration { return time.Duration(w.Rand.Int64N(int64(most) + 1)) }
	if !wake.After(ctx, delay(w.Delay)) {
		return ErrAway
	}
	if w.Rand.Float64() < w.Fails {
		if w.Rand.IntN(2) == 0 {
			time.AfterFunc(delay(3*time.Second)*time.Duration(w.Rand.IntN(2)), func() { _ = request() })
		}
		return ErrAway
	}
	err := request()
	if !wake.After(ctx, delay(w.Delay)) {
		return ErrAway
	}
	return err
}

func (r remote) Put(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data)
	return r.do(ctx, true, func() error { return r.files().Put(ctx, name, data) })
}

func (r remote) Create(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data)
	return r.do(ctx, true, func() error { return r.files().Create(ctx, name, data) })
}

func (r remote) Probe(ctx context.Context) error {
	return r.do(ctx, false, func() error { return nil })
}

func (r remote) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	return r.GetRange(ctx, name, 0, limit)
}

func (r remote) GetRange(ctx context.Context, name string, offset, limit int64) ([]byte, error) {
	if err := r.Probe(ctx); err != nil {
		return nil, err
	}
	return r.files().GetRange(ctx, name, offset, limit)
}

func (r remote) List(ctx context.Context, dir string) ([]string, error) {
	if err := r.Probe(ctx); err != nil {
		return nil, err
	}
	return r.files().List(ctx, dir)
}

func (remote) Delete(context.Context, string) error { return fs.ErrPermission }
