// Package objects keeps named files that never change, in a folder or in S3. Backups and the archive are made of them.
package objects

import (
	"context"
	"errors"
	"fmt"
	"strings"
)

// Store is one place. Names have slashes, whatever the system.
type Store interface {
	// Put returns once the file is durable. It never leaves a part of one under that name.
	Put(ctx context.Context, name string, data []byte) error
	// Create is Put, but never replaces a file: it fails with [io/fs.ErrExist] if another has that name.
	Create(ctx context.Context, name string, data []byte) error
	// Probe fails if the store would let Create replace a file.
	Probe(ctx context.Context) error
	// Get reads a file, or as much of it as limit allows. It fails with [io/fs.ErrNotExist] if there is
	// no such file, or with [ErrHidden].
	Get(ctx context.Context, name string, limit int64) ([]byte, error)
	// GetRange is Get for at least one byte from an offset on. It gives fewer if the file ends before.
	GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error)
	// List names what is directly in a folder, in order. The names of folders end in a slash, as dir does.
	List(ctx context.Context, dir string) ([]string, error)
	// Delete succeeds also if there is no such file.
	Delete(ctx context.Context, name string) error
}

// Open takes s3://BUCKET/PREFIX, or else the path of a folder.
func Open(location string) (Store, error) {
	if rest, ok := strings.CutPrefix(location, "s3://"); ok {
		return openBucket(rest)
	}
	if location == "" || strings.Contains(location, "://") {
		return nil, fmt.Errorf("the place must be a folder or s3://BUCKET/PREFIX, not %q", location)
	}
	return Folder(location), nil
}

// ErrHidden means that a store will not say whether it has a file.
var ErrHidden = errors.New("access is denied: either the file is missing, " +
	"which S3 admits only to those with s3:ListBucket, or the right s3:GetObject is")
