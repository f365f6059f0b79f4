package keelhaul

import "testing"

// A handler that fits in a node must fit in its sandbox, or a kill from outside makes a crash of it.
func TestBugKillParksLargeHandler(t *testing.T) {
	for _, memory := range []int64{256 << 20, 512 << 20, 8 << 30} {
		if got := sandboxMemory(memory); got < memory {
			t.Errorf("a node of %d MiB has a sandbox of %d", memory>>20, got>>20)
		}
	}
}
