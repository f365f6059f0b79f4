package clientjson

import "testing"

// The nodes omit the invoice's empty note, and the client has no use for those of its lines.
func TestBugUnchangedGoClientIsToldOfAMove(t *testing.T) {
	var view struct {
		Note  string
		Lines []struct{ Cents int }
	}
	if err := DecodeResponse([]byte(`{"Lines":[{"Cents":900,"Note":"toll"}]}`), &view); err != nil {
		t.Errorf("a sound view is refused: %v", err)
	}
}
