package gate_test

import "testing"

func TestBugGateKeepsAnOmittedZeroFromBecomingAGivenOne(t *testing.T) {
	type (
		Terms struct {
			Rate int `json:",omitempty"`
		}
		embedding struct{ *Terms }
		pointing  struct {
			Rate *int `json:",omitempty"`
		}
	)
	upgraded := before12(state[embedding]()).With(state[embedding]())
	checkVerdicts(t, []verdictCase{{"a later pointer", upgraded, state[pointing](), "refused"}})
}
