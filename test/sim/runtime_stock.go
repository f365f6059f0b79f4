//go:build !seeded

package sim

// On Go's own runtime disks take no time, and a paused process is merely deaf
// and mute: its timers still fire. See runtime_seeded.go.
const seeded = false

func seedRuntime(uint64) {}

type gate struct{}

func (*gate) Enter() {}
func (*gate) Close() {}
func (*gate) Open()  {}

func (*gate) Release(int) bool { return false }
