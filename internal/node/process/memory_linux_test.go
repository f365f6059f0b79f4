package process

import (
	"bytes"
	"os"
	"runtime/debug"
	"testing"
)

// The kernel fills in what Go has given back among such pages, so they take a node past its budget.
func TestANodeAsksForNoHugePages(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	t.Setenv("GOMAXPROCS", "1") // so that it is left alone
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	before := askingForHugePages(t)
	if limitMemory(2 << 30); askingForHugePages(t) > before {
		t.Error("a part of the heap asks for huge pages")
	}
}

func askingForHugePages(t *testing.T) int {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	return bytes.Count(maps, []byte(" hg"))
}
