//go:build unix

package keelhaul

import (
	"runtime"
	"testing"
)

func TestProcessorsComeBackAsTheyWere(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(usual)
	for _, chosen := range []int{usual, usual + 3} {
		runtime.GOMAXPROCS(chosen)
		restore := processors{}.KeepOne()
		kept := runtime.GOMAXPROCS(0)
		if restore(); kept != 1 || runtime.GOMAXPROCS(0) != chosen {
			t.Errorf("of %d it kept %d, and then had %d", chosen, kept, runtime.GOMAXPROCS(0))
		}
	}
	if (processors{}).Used() <= 0 {
		t.Error("the process has done no work")
	}
}
