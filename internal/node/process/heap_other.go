//go:build !linux

package process

// touch leaves the pages to their first use.
func touch([]byte) {}
