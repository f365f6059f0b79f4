package disk

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

// BenchmarkLog syncs one write at a time to a real disk, once there are old logs to recycle.
// Each write replaces the last, so that flushes and compactions have next to nothing to do.
func BenchmarkLog(b *testing.B) {
	for _, size := range []int{1 << 10, 64 << 10} {
		b.Run(fmt.Sprint(size>>10, "KiB"), func(b *testing.B) {
			const memory = 64 << 20
			d, err := Open(env.System(slog.New(slog.DiscardHandler)), b.TempDir(), "n1", WithMemory(memory))
			if err != nil {
				b.Fatal(err)
			}
			defer d.Close()
			write := func(value []byte) {
				if err := put(d, "row", value); err != nil {
					b.Fatal(err)
				}
			}
			large := noise(64 << 10)
			for range memory / len(large) {
				write(large)
			}
			b.SetBytes(int64(size))
			for b.Loop() {
				write(large[:size])
			}
		})
	}
}
