package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

// Store is the place of one backup.
type Store = objects.Store

// OpenStore takes s3://BUCKET/PREFIX, or else the path of a folder.
func OpenStore(location string) (Store, error) { return objects.Open(location) }

// vacant fails with [fs.ErrExist] if it sees a file of that name. One that is hidden is left to the store's Create.
func vacant(ctx context.Context, store Store, name string) error {
	_, err := get(ctx, store, name, 0)
	switch {
	case err == nil:
		return fs.ErrExist
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, objects.ErrHidden):
		return nil
	}
	return err
}

func get(ctx context.Context, store Store, name string, limit int64) ([]byte, error) {
	data, err := store.Get(ctx, name, limit)
	if err != nil {
		return nil, fmt.Errorf("cannot read %s: %w", name, err)
	}
	return data, nil
}
