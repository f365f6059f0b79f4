package journal

import "testing"

func TestEveryKindOfRowSaysWhatBecomesOfAUsersData(t *testing.T) {
	for _, k := range kinds {
		if data, listed := userDataIn[k.listedAs()]; !listed {
			t.Errorf("kind %#x is not in userDataIn: say there what it holds, and put a secret into it in test/erasure", k)
		} else if (data.holds != "") != (data.erasure != erasureKeeps) {
			t.Errorf("kind %#x holds %q, and an erasure's effect on it is %d", k, data.holds, data.erasure)
		}
	}
}
