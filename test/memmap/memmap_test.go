package memmap

import "testing"

func TestFilesOutliveAProcessButNotThePower(t *testing.T) {
	var m Machine
	open := func(path string) []byte {
		t.Helper()
		memory, _, err := m.Process()(path, 3)
		if err != nil {
			t.Fatal(err)
		}
		return memory
	}
	dead, lingering := m.Process(), open("/data/a")
	copy(lingering, "one")
	copy(open("/run/b"), "two")

	m.Kill()
	copy(lingering, "bad")
	if _, _, err := dead("/data/a", 3); err == nil {
		t.Error("a dead process mapped a file")
	}
	if got := string(open("/data/a")); got != "one" {
		t.Errorf("after a kill the file holds %q", got)
	}

	m.RemoveAll("/data")
	if a, b := open("/data/a"), open("/run/b"); a[0] != 0 || string(b) != "two" {
		t.Errorf("after /data was removed the files hold %q and %q", a, b)
	}

	m.PowerOff()
	if got := open("/run/b"); got[0] != 0 {
		t.Errorf("after a power loss the file holds %q", got)
	}
}
