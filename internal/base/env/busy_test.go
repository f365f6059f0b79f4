package env

import (
	"testing"
	"testing/fstest"
)

func TestCapacityIsTheLeastQuota(t *testing.T) {
	cgroups := fstest.MapFS{
		"cpu.max":           {Data: []byte("max 100000\n")},
		"pod/cpu.max":       {Data: []byte("150000 100000\n")},
		"pod/small/cpu.max": {Data: []byte("50000 100000\n")},
		"pod/large/cpu.max": {Data: []byte("800000 100000\n")},
	}
	for dir, want := range map[string]float64{".": 4, "pod/small": 0.5, "pod/large": 1.5, "unknown": 4, "../outside": 4} {
		if got := withinQuota(4, cgroups, dir); got != want {
			t.Errorf("%s has %v cores, want %v", dir, got, want)
		}
	}
}
