package disk

import "slices"

// Prefetch has the device read, all at once, what a Get of each key will need. The keys must be of kinds in the runs.
func (s *Store) Prefetch(keys [][]byte) {
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		_, closer, known := s.recent.Get(key)
		if closer != nil {
			_ = closer.Close()
		}
		return known
	})
	v := s.tree.runs.View()
	defer v.Release()
	for _, rows := range []bool{false, true} {
		for _, key := range keys {
			v.Prefetch(key, rows)
		}
	}
}
