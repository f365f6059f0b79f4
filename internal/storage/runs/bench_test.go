package runs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkReceipts fills a store with 13 million random ids of unevenly busy actors, and stops where it has the most runs.
func BenchmarkReceipts(b *testing.B) {
	const batches, batch = 63, 200_000
	r := rand.New(rand.NewPCG(1, 1))
	zipf := rand.NewZipf(r, 1.01, 1, 300_000)
	busy := rand.NewZipf(r, 1.01, 1, 8000) // the others have so few ids that their heads answer
	keyOf := func(actor uint64) []byte {
		return fmt.Appendf(binary.BigEndian.AppendUint16([]byte{1}, uint16(actor*7919%16384)), "shipment/%09d%016x", actor, r.Uint64())
	}
	for _, fan := range []int{4, 8} {
		opened := time.Now()
		s, err := Open(Config{
			FS: vfs.Default, Dir: b.TempDir(), FileBytes: 32 << 20, CacheBytes: 64 << 20, OpenFiles: 100,
			Fan: func(byte) int { return fan }, Seed: func() uint64 { return 1 },
			Applied: func() int64 { return 100 * int64(time.Since(opened)) }, // so that no merge waits
		}, nil, false)
		must(b, err)
		var writing, merging time.Duration
		var old [][]byte
		value := make([]byte, 56)
		for range batches {
			keys := make([][]byte, batch)
			for i := range keys {
				keys[i] = keyOf(zipf.Uint64())
			}
			old = append(old, keys[:5000]...)
			slices.SortFunc(keys, bytes.Compare)
			began, w := time.Now(), s.NewWriter("")
			for _, key := range keys {
				for i := 16; i < len(value); i += 8 {
					binary.LittleEndian.PutUint64(value[i:], r.Uint64())
				}
				err = w.Add(key, value, false)
			}
			must(b, err)
			must(b, w.Finish())
			must(b, s.Commit(Change{Added: []*Writer{w}}, func([]Listing) error { return nil }))
			writing, began = writing+time.Since(began), time.Now()
			for more := true; more; must(b, err) {
				more, err = s.Step(b.Context(), ample)
			}
			merging += time.Since(began)
		}
		added, rewritten := s.Written()
		b.Logf("fan %d: %d runs; for each row, %v and %d bytes to write, %v and %d bytes to merge", fan, s.current.Load().Depth(),
			writing/(batches*batch), added/(batches*batch), merging/(batches*batch), rewritten/(batches*batch))

		fresh := make([][]byte, len(old))
		for i := range fresh {
			fresh[i] = keyOf(busy.Uint64())
		}
		r.Shuffle(len(old), func(i, j int) { old[i], old[j] = old[j], old[i] })
		get := func(keys [][]byte, want Presence, cache int64) func(*testing.B) {
			return func(b *testing.B) {
				defer s.ShrinkCache(cache)()
				for i := 0; b.Loop(); i++ {
					v := s.View()
					if _, is, err := v.Get(keys[i%len(keys)]); is != want || err != nil {
						b.Fatal(is, err)
					}
					v.Release()
				}
			}
		}
		b.Run(fmt.Sprint("fan=", fan, "/new"), get(fresh, Absent, 64<<20))
		b.Run(fmt.Sprint("fan=", fan, "/new, cache of 4 MiB"), get(fresh, Absent, 4<<20))
		b.Run(fmt.Sprint("fan=", fan, "/old"), get(old, Present, 64<<20))
		s.Close()
	}
}
