package frozen

import (
	"encoding/json"
	"testing"
)

type (
	seaport struct {
		Code string
		Next []*seaport
	}
	// A portOfCall points into a constant table, and is written as its port's code.
	portOfCall struct{ at *seaport }
	// A bareList is written as its elements, under no name that a shape knows.
	bareList[T any] struct{ elements []T }

	voyageWith[T any] struct {
		Call  portOfCall
		Lines bareList[T]
	}
	lineWithPlainLimit struct {
		Limit int `json:",omitempty"`
	}
)

var seaports = map[string]*seaport{"mesh": meshOfPorts(12)}

// meshOfPorts returns one of some ports that all lead to each other.
func meshOfPorts(n int) *seaport {
	all := make([]*seaport, n)
	for i := range all {
		all[i] = &seaport{Code: "mesh", Next: all}
	}
	return all[0]
}

func (p portOfCall) MarshalJSON() ([]byte, error) { return json.Marshal(p.at.Code) }

func (p *portOfCall) UnmarshalJSON(data []byte) error {
	var code string
	err := json.Unmarshal(data, &code)
	p.at = seaports[code]
	return err
}

func (l bareList[T]) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"all": l.elements})
}

func (l *bareList[T]) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, &struct{ All *[]T }{&l.elements})
}

func voyageTo(port string, limit *int) voyageWith[lineWithOptionalLimit] {
	return voyageWith[lineWithOptionalLimit]{portOfCall{seaports[port]}, bareList[lineWithOptionalLimit]{[]lineWithOptionalLimit{{limit}}}}
}

func TestBugConstantGraphHidesLaterNils(t *testing.T) {
	if got, _ := checkedFate(t, voyageTo("mesh", nil), new(voyageWith[lineWithPlainLimit])); got == fits {
		t.Error("after a graph, an omitted nil is read as zero")
	}
}
