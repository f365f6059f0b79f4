//go:build !linux

package env

// inMemory cannot tell on other systems, so their nodes have no page.
func inMemory(string) bool { return false }
