package frozen_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values/frozen"
)

// ranked is an enum with the names of N.
type ranked[N interface{ names() []string }] int

func (r ranked[N]) MarshalText() ([]byte, error) { return []byte((*new(N)).names()[r]), nil }

func (r *ranked[N]) UnmarshalText(name []byte) error {
	*r = ranked[N](slices.Index((*new(N)).names(), string(name)))
	return nil
}

type (
	from20ft struct{}
	from10ft struct{}
	fromNone struct{}
)

func (from20ft) names() []string { return []string{"20ft", "40ft"} }
func (from10ft) names() []string { return []string{"10ft", "20ft", "40ft"} }
func (fromNone) names() []string { return []string{"none", "20ft", "40ft"} }

// sizedStage has a zero that stamps name, beside a T.
type sizedStage[T any] struct {
	Size  T        `json:",omitempty"`
	Stage newStage `json:",omitempty"`
}

func viewOfOld[S any](t *testing.T, version int, value any) (string, error) {
	data, err := frozen.EncodeAsVersion(version, value, true, nil)
	wantNoError(t, "saving", err)
	view, err := compile(t, actor.Define[S]("gauge")).View(app.State{Version: 1, Data: data})
	return string(view), err
}

func TestOmittedZeroThatNoStampNamesWaitsForTheProgramsWord(t *testing.T) {
	actor.UnchangedMarshalers[ranked[from20ft]]()
	for version := 6; version <= 10; version++ {
		waits := func(view string, err error) {
			t.Helper()
			wantNewer(t, fmt.Sprintf("20ft of version %d, read as %s", version, view), err)
		}
		waits(viewOfOld[staged[ranked[from10ft]]](t, version, new(staged[ranked[from20ft]])))
		waits(viewOfOld[sizedStage[ranked[fromNone]]](t, version, new(sizedStage[ranked[from20ft]])))
		if view, err := viewOfOld[staged[ranked[from10ft]]](t, version, &staged[ranked[from20ft]]{1}); !strings.Contains(view, "40ft") {
			t.Errorf("a stored 40ft of version %d is read as %s, %v", version, view, err)
		}
	}
	_, err := viewOfOld[sizedStage[ranked[from20ft]]](t, 10, new(sizedStage[ranked[from20ft]]))
	wantNoError(t, "one enum is declared, and the stamp names the other's zero", err)
}

func TestWrittenZeroNeedsNoWord(t *testing.T) {
	type leg struct {
		Size  ranked[from10ft]
		Ports []string `json:",omitempty"`
	}
	_, err := viewOfOld[leftOut[leg]](t, 10, &leftOut[leg]{leg{Ports: []string{}}})
	wantNoError(t, "a struct that was written", err)
	_, err = viewOfOld[map[string][]*leftOut[leg]](t, 10, &map[string][]*leftOut[leg]{"a": {{leg{Ports: []string{}}}, {}}})
	wantNewer(t, "beside one that was not", err)
}
