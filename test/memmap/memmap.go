// Package memmap is [env.Env.Map] for a machine that exists only in a test. What a
// process stores in a mapped file outlives the process, and is lost with the power.
package memmap

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// Machine holds the mapped files of one machine, on which one process runs at a time.
// The zero value is a machine that has just booted.
type Machine struct {
	mu    sync.Mutex
	files map[string][]uint64 // in words, to be aligned as a real page is
	kills int                 // tells the running process from dead ones
	cuts  uint64              // of its power
}

// Boot is [env.Env.Boot].
func (m *Machine) Boot() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.cuts + 1
}

// Process returns the Map function of the running process, or of the next to start.
func (m *Machine) Process() func(path string, size int) ([]byte, func(), error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	born := m.kills
	return func(path string, size int) ([]byte, func(), error) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.kills != born {
			return nil, nil, syscall.EIO
		}
		if m.files == nil {
			m.files = map[string][]uint64{}
		}
		if words := (size + 7) / 8; len(m.files[path]) < words {
			m.files[path] = copyOf(m.files[path], words)
		}
		return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(m.files[path]))), size), func() {}, nil
	}
}

// Kill ends the running process. Its goroutines may linger, so they are left
// with memory that no later process sees, and can map no more.
func (m *Machine) Kill() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kills++
	for path, file := range m.files {
		m.files[path] = copyOf(file, len(file))
	}
}

// PowerOff ends the running process, and loses every file.
func (m *Machine) PowerOff() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.kills++
	m.cuts++
	m.files = nil
}

// Snapshot returns a function that ends the process on a machine, and gives it this one's files as they are now.
func (m *Machine) Snapshot() (restore func(*Machine)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	files := map[string][]uint64{}
	for path, file := range m.files {
		files[path] = copyOf(file, len(file))
	}
	return func(to *Machine) {
		to.mu.Lock()
		to.files = maps.Clone(files)
		to.mu.Unlock()
		to.Kill() // which copies each
	}
}

// RemoveAll deletes the files under a folder, as wiping or replacing it would.
func (m *Machine) RemoveAll(folder string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.files, func(path string, _ []uint64) bool { return strings.HasPrefix(path, folder+"/") })
}

// copyOf pads the copy to that many words. The file's process may be storing to it.
func copyOf(file []uint64, words int) []uint64 {
	c := make([]uint64, words)
	for i := range file {
		c[i] = atomic.LoadUint64(&file[i])
	}
	return c
}
