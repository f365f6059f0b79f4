package frozen_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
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

// eitherSize and sizedLot are words that have an enum within them, and are no numbers.
type (
	eitherSize[N interface{ names() []string }] bool
	sizedLot[N interface{ names() []string }]   struct{ count, size int }
)

func (e eitherSize[N]) MarshalText() ([]byte, error) {
	return map[eitherSize[N]]ranked[N]{true: 1}[e].MarshalText()
}

func (e *eitherSize[N]) UnmarshalText(name []byte) error {
	*e = string(name) == (*new(N)).names()[1]
	return nil
}

func (l sizedLot[N]) MarshalText() ([]byte, error) {
	return fmt.Append(nil, l.count, " ", (*new(N)).names()[l.size]), nil
}

func (l *sizedLot[N]) UnmarshalText(text []byte) error {
	var name string
	_, err := fmt.Sscan(string(text), &l.count, &name)
	l.size = slices.Index((*new(N)).names(), name)
	return err
}

type zeroOmitted[T any] struct {
	V T `json:",omitzero"`
}

func TestOmittedZeroOfABoolOrAStructWaitsForTheProgramsWord(t *testing.T) {
	actor.UnchangedMarshalers[eitherSize[from20ft]]()
	actor.UnchangedMarshalers[sizedLot[from20ft]]()
	for version := 6; version <= 10; version++ {
		flag, lot := new(zeroOmitted[eitherSize[from20ft]]), new(zeroOmitted[sizedLot[from20ft]])
		view, err := viewOfOld[zeroOmitted[eitherSize[from10ft]]](t, version, flag)
		wantNewer(t, "20ft, read as "+view, err)
		view, err = viewOfOld[zeroOmitted[sizedLot[from10ft]]](t, version, lot)
		wantNewer(t, "0 20ft, read as "+view, err)
		view, err = viewOfOld[struct {
			V     sizedLot[from10ft] `json:",omitzero"`
			Added int
		}](t, version, lot)
		wantNewer(t, "0 20ft, read beside a new field as "+view, err)

		_, err = viewOfOld[zeroOmitted[eitherSize[from20ft]]](t, version, flag)
		wantNoError(t, "a declared bool", err)
		_, err = viewOfOld[zeroOmitted[sizedLot[from20ft]]](t, version, lot)
		wantNoError(t, "a declared struct", err)
	}
}

// sizeInArray is an array with a text, and an enum within it.
type sizeInArray[N interface{ names() []string }] [1]ranked[N]

func (s sizeInArray[N]) MarshalText() ([]byte, error)     { return s[0].MarshalText() }
func (s *sizeInArray[N]) UnmarshalText(text []byte) error { return s[0].UnmarshalText(text) }

func TestOmittedZeroOfAnArrayKeepsItsText(t *testing.T) {
	view, err := viewOfOld[struct{ V sizeInArray[from10ft] }](t, 10, new(zeroOmitted[sizeInArray[from20ft]]))
	if err == nil && !strings.Contains(view, "20ft") {
		t.Errorf("20ft is misread as %s", view)
	}
	view, err = viewOfOld[zeroOmitted[sizeInArray[from10ft]]](t, 10, new(zeroOmitted[sizeInArray[from20ft]]))
	wantNewer(t, "20ft, read as "+view, err)
}
