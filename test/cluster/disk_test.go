package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestACrashCountsOnceWhateverBecomesOfTheDisk(t *testing.T) {
	crash := func(n *Node) error {
		return os.WriteFile(filepath.Join(n.Data(), "quarantine-crash"), []byte("panic: oh\n\ngoroutine 1 [running]:\n"), 0o600)
	}
	for name, steps := range map[string][]func(*Node) error{
		"emptied":              {crash, (*Node).EmptyDisk},
		"restored from before": {(*Node).CopyDisk, crash, (*Node).RestoreDisk},
		"restored from after":  {crash, (*Node).CopyDisk, (*Node).RestoreDisk},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			n := &Node{Name: "n1", Log: filepath.Join(dir, "log"), disk: dir, cluster: &Cluster{config: Config{Dir: dir}}}
			err := errors.Join(os.WriteFile(n.Log, nil, 0o644), n.EmptyDisk())
			for _, step := range steps {
				err = errors.Join(err, step(n))
			}
			if err != nil {
				t.Fatal(err)
			}
			if n.Crashed() == nil {
				t.Error("the crash was missed")
			}
			n.ExpectCrash("panic: its value is not logged")
			if err := n.Crashed(); err != nil {
				t.Errorf("the crash counts twice: %v", err)
			}
		})
	}
}
