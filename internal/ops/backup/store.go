package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Store is the place of one backup. Names have slashes, whatever the system.
type Store interface {
	// Put returns once the file is durable. It never leaves a part of one under that name.
	Put(ctx context.Context, name string, data []byte) error
	// Create is Put, but never replaces a file: it fails with [fs.ErrExist] if another has that name.
	Create(ctx context.Context, name string, data []byte) error
	// Probe fails if the store would let Create replace a file.
	Probe(ctx context.Context) error
	// Open fails with [fs.ErrNotExist] if there is no such file, or with errHidden.
	Open(ctx context.Context, name string) (io.ReadCloser, error)
}

// OpenStore takes s3://BUCKET/PREFIX, or else the path of a folder.
func OpenStore(location string) (Store, error) {
	if rest, ok := strings.CutPrefix(location, "s3://"); ok {
		return openBucket(rest)
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, fmt.Errorf("a backup's place is a folder or s3://BUCKET/PREFIX, not %q", location)
	}
	return folder(location), nil
}

var errHidden = errors.New("access is denied: either the file is missing, which S3 admits only to those with s3:ListBucket, or the right s3:GetObject is")

// vacant fails with [fs.ErrExist] if it sees a file of that name. One that is hidden is left to [Store.Create].
func vacant(ctx context.Context, store Store, name string) error {
	_, err := get(ctx, store, name, 0)
	switch {
	case err == nil:
		return fs.ErrExist
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, errHidden):
		return nil
	}
	return err
}

// get reads a file, or as much of it as limit allows.
func get(ctx context.Context, store Store, name string, limit int64) (data []byte, err error) {
	file, err := store.Open(ctx, name)
	if err == nil {
		defer file.Close()
		data, err = io.ReadAll(io.LimitReader(file, limit))
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", name, err)
	}
	return data, nil
}

// folder is a store that only its owner may read, since it has every message.
type folder string

func (f folder) Open(_ context.Context, name string) (io.ReadCloser, error) {
	return os.Open(filepath.Join(string(f), name))
}

func (folder) Probe(context.Context) error { return nil }

func (f folder) Put(_ context.Context, name string, data []byte) error {
	return f.write(name, data, os.Rename)
}

func (f folder) Create(_ context.Context, name string, data []byte) error {
	return f.write(name, data, linkOrClaim)
}

// linkOrClaim gives a file a name that is free. Where the file system has no hard links it first
// claims the name with an empty file, which a crash may leave behind, and which is no backup.
func linkOrClaim(from, to string) error {
	if err := os.Link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	claim, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(claim.Close(), os.Rename(from, to))
}

// write makes a durable file under a temporary name, and has publish give it its own.
func (f folder) write(name string, data []byte, publish func(from, to string) error) error {
	path := filepath.Join(string(f), name)
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".unfinished-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return errors.Join(syncDir(dir), syncDir(filepath.Dir(dir))) // dir may be new
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
