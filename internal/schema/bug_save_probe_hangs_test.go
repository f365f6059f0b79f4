//go:build openbugs

package schema

import "testing"

// An unmarshaler that decodes into an any objects to nothing, so only another value can show that it reads the member.
func TestBugSaveProbeHangs(t *testing.T) { wantSaveToEnd(t, timetable[any]{7, []int{0, 7, 14}}) }
