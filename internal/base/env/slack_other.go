//go:build !linux

package env

// RelaxTimers does nothing, since only Linux has a timer slack.
func RelaxTimers(int) error { return nil }
