package goworker

import (
	"errors"
	"os"
	"testing"
)

func TestAContainerIsFullByWhatItCannotDrop(t *testing.T) {
	for _, c := range []struct {
		limit, stat string
		full        bool
	}{
		{"800\n", "anon 701\nfile 0\n", true},
		{"800\n", "anon 600\nfile 200\nanon_thp 800\n", false},
		{"max\n", "anon 701\n", false},
	} {
		dir := t.TempDir()
		err := errors.Join(os.WriteFile(dir+"/memory.max", []byte(c.limit), 0o600), os.WriteFile(dir+"/memory.stat", []byte(c.stat), 0o600))
		if err != nil || nearlyFull(dir) != c.full {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
