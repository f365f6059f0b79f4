package frozen

import (
	"encoding/json"
	"testing"
)

func TestBugOldHostPadsAList(t *testing.T) {
	everywhere[of[[3]int]](t, added, of[[]int]{[]int{500, 400}})
	everywhere[of[[3]int]](t, added, of[[]int]{[]int{}})
	everywhere[of[[3]int]](t, added, of[any]{[]any{500.0}})
	everywhere[of[[3]int]](t, added, of[json.RawMessage]{[]byte("[500]")})
	everywhere[of[[]*[2]int]](t, added, of[[][]int]{[][]int{{1, 2}, {3}}})
	everywhere[of[[3]int]](t, added, omitting[[]int]{})
	everywhere[omitting[[3]int]](t, added, omitting[[]int]{})
	everywhere[zeroless[[2]int]](t, added, zeroless[[]int]{[]int{0, 0}})
	everywhere[zeroless[[2]int]](t, added, zeroless[*[2]int]{})
	if got, _ := fate(t, of[[]int]{}, new(of[[3]int])); got == fits {
		t.Error("a nil list is read as three zeros")
	}

	everywhere[of[[3]int]](t, fits, of[[]int]{[]int{500, 400, 0}})
	everywhere[zeroless[[3]int]](t, fits, zeroless[[]int]{})
	everywhere[of[[]int]](t, fits, of[[2]int]{[2]int{500, 0}})
	everywhere[of[[3]int]](t, fits, of[[2]int]{[2]int{500, 400}}) // as when a struct gains a field
}

func TestBugOldHostPrunesAMap(t *testing.T) {
	type (
		sparse struct {
			Customs int `json:"customs,omitempty"`
			Storage int `json:"storage,omitempty"`
		}
		full struct {
			Customs int `json:"customs"`
			Storage int `json:"storage"`
		}
		rates = map[string]int
	)
	waived, unset := rates{"customs": 0, "storage": 5}, rates{"storage": 5}
	everywhere[of[sparse]](t, added, of[rates]{waived})
	everywhere[of[sparse]](t, added, of[any]{map[string]any{"customs": 0.0}})
	everywhere[of[of[sparse]]](t, added, of[json.RawMessage]{[]byte(`{"V":{"customs":0}}`)})
	everywhere[of[full]](t, added, of[rates]{unset})
	everywhere[of[full]](t, added, omitting[rates]{})
	everywhere[zeroless[full]](t, added, zeroless[rates]{rates{"customs": 0, "storage": 0}})
	wantFate(t, added, of[rates]{waived}, new(of[own[sparse]]))
	wantFate(t, added, of[rates]{unset}, new(of[own[full]]))

	everywhere[of[sparse]](t, fits, of[rates]{unset})
	everywhere[of[full]](t, fits, of[rates]{waived})
	everywhere[of[rates]](t, fits, of[sparse]{sparse{Storage: 5}})
	wantFate(t, fits, of[rates]{unset}, new(of[own[sparse]]))
}
