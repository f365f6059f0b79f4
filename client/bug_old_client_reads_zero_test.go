//go:build openbugs

package client_test

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

func TestBugAnswerIsJudgedByItsOwnReleasesOutline(t *testing.T) {
	balancer := http.NewServeMux()
	balancer.Handle("/", nodeShowing(movedLedger{Balance: 900}))
	balancer.Handle(members.Path, nodeShowing(doubleLedger{}))
	if got, err := readFrom[firstLedger](t, balancer); err == nil {
		t.Errorf("900 cents are read as %d", got.Cents)
	}
}

// wired has no field that JSON would see.
type wired[T any] struct {
	is T `store:"is"`
}

func (w wired[T]) MarshalJSON() ([]byte, error)     { return json.Marshal(w.is) }
func (w *wired[T]) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &w.is) }

func TestBugMemberThatAMarshalerRenamesIsMissed(t *testing.T) {
	actor.ByFields[wired[int]]()
	if got, err := readFrom[wired[firstLedger]](t, nodeShowing(wired[movedLedger]{movedLedger{Balance: 900}})); err == nil {
		t.Errorf("900 cents are read as %d", got.is.Cents)
	}
}
