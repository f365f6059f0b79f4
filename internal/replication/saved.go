package replication

import "github.com/keelhaul/keelhaul/internal/base/ident"

// SavedHoldings is [Store.Holdings] for a store that has not started. It reads the disk, and leaves the directory's group out.
func (s *Store) SavedHoldings() (replicas, remnants []Status, err error) {
	all, err := ListReplicas(s.Disk.DB)
	if err != nil {
		return nil, nil, err
	}
	left, err := readRemnants(s.Disk.DB, ident.Range{End: ident.Slices})
	if err != nil {
		return nil, nil, err
	}
	return all[len(left):], all[:len(left)], nil // in which order they are listed
}
