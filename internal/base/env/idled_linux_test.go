package env

import "testing"

func TestTheKernelSaysHowLongTheProcessorsIdled(t *testing.T) {
	if idled := processorsIdled(); idled <= 0 {
		t.Errorf("they have idled for %v since the machine started", idled)
	}
}
