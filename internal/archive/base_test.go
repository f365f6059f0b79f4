package archive_test

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/must"
)

func TestAnObjectThatIsSoundInItselfMayBeAnother(t *testing.T) {
	var b membucket.Bucket
	a := archive.In(&b)
	part := func(value string) archive.Object {
		w := a.NewBase(1, archive.Base{}, nil)
		must.Do(t, w.Add(t.Context(), api.Rows(nil).Append([]byte{0x20, 0, 0}, []byte(value))))
		return must.Get(a.Contents(t.Context(), must.Get(w.Finish(t.Context())))).Parts[0]
	}
	ours, theirs := part("ours"), part("next")
	must.Do(t, b.Put(t.Context(), ours.Name, b.Files()[theirs.Name]))
	err := a.Rows(t.Context(), ours, func(row api.Row) { t.Errorf("it gave %q", row.Value) })
	if !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("it ended with %v", err)
	}
}
