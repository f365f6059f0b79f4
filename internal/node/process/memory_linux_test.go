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
	asking := func() int {
		maps, err := os.ReadFile("/proc/self/smaps")
		if err != nil {
			t.Fatal(err)
		}
		return bytes.Count(maps, []byte(" hg"))
	}
	before := asking()
	if limitMemory(2 << 30); asking() > before {
		t.Error("a part of the heap asks for huge pages")
	}
}
