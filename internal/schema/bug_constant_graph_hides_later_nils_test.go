package schema

import (
	"encoding/json"
	"reflect"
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

var seaports = map[string]*seaport{"mesh": meshOfPorts(12), "chain": chainOfPorts(maxSteps)}

// meshOfPorts returns one of some ports that all lead to each other.
func meshOfPorts(n int) *seaport {
	all := make([]*seaport, n)
	for i := range all {
		all[i] = &seaport{Code: "mesh", Next: all}
	}
	return all[0]
}

func chainOfPorts(n int) (first *seaport) {
	for range n {
		first = &seaport{Code: "chain", Next: []*seaport{first}}
	}
	return first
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
	if got, _ := fate(t, voyageTo("mesh", nil), new(voyageWith[lineWithPlainLimit])); got == fits {
		t.Error("after a graph, an omitted nil is read as zero")
	}
	if got, err := fate(t, voyageTo("mesh", new(1)), new(voyageWith[lineWithPlainLimit])); got != fits {
		t.Errorf("after a graph, a value without a nil is refused: %v", err)
	}
}

func TestWalkThatIsCutListsEveryFieldThatMayBeUnset(t *testing.T) {
	voyage := voyageTo("chain", new(1))
	own := shapeOf(reflect.TypeOf(voyage))
	listed, _ := listedIn(own.unsetIn(reflect.ValueOf(voyage), nil), own.shape)
	if len(listed) != 2 {
		t.Errorf("it lists %d fields, and not the port and the limit", len(listed))
	}
	if got, err := fate(t, voyage, new(voyageWith[lineWithOptionalLimit])); got != fits {
		t.Errorf("its own writer refuses it: %v", err)
	}
}

type labelledVoyage[T any] struct {
	Call  portOfCall
	Label wired[int, *of[T]] // behind an unexported pointer, so that no string gets a mark
}

func TestBugConstantGraphHidesALaterRetype(t *testing.T) {
	wantFate(t, lost, labelledVoyage[string]{portOfCall{seaports["mesh"]}, wired[int, *of[string]]{1, &of[string]{"HELD"}}}, new(labelledVoyage[[]byte]))
	wantFate(t, fits, labelledVoyage[string]{portOfCall{seaports["mesh"]}, wired[int, *of[string]]{1, nil}}, new(labelledVoyage[[]byte]))
}
