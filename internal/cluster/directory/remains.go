package directory

import (
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// ReadTable returns the copy of the table in a store that is not in use, or nil if it has none.
func ReadTable(store *disk.Remains) (*placement.Table, error) { return copied.read(store.Rows()) }
