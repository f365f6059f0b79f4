package disk

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// BenchmarkColdHead reads heads at random, from a store that is ten times its memory.
func BenchmarkColdHead(b *testing.B) {
	const actors = 4 << 20
	d, err := Open(env.System(slog.New(slog.DiscardHandler)), b.TempDir(), "bench", WithMemory(64<<20))
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close()
	key := func(actor uint64) []byte {
		return fmt.Appendf(binary.BigEndian.AppendUint16([]byte{KindJournal}, uint16(actor*0x9e3779b97f4a7c15>>50)), "\x18shipment/stored-%08d", actor)
	}
	batch := d.DB.NewBatch()
	defer batch.Close()
	for actor := range uint64(actors) {
		batch.Set(key(actor), fmt.Appendf(nil, "%0100d%x%x", 0, rand.Uint64(), rand.Uint64()))
		if actor%256 == 255 {
			_ = batch.Commit()
			batch.Reset()
		}
	}
	for d.DB.Stats().Compacting {
		time.Sleep(10 * time.Millisecond)
	}
	for b.Loop() {
		_, closer, err := d.DB.Get(key(rand.Uint64N(actors)))
		if err != nil {
			b.Fatal(err)
		}
		closer.Close()
	}
}
