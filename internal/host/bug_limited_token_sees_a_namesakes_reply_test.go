package host

import (
	"errors"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestFirstAnswerIsNotTakenForAMessageWithTheSameSum(t *testing.T) {
	typ := &app.Type{Handlers: map[string]*app.Handler{"pay": {}, "secret": {}, "pay152911": {}}} // the last two have one sum
	for _, c := range []struct {
		typ          *app.Type
		first, again string
		want         bool
	}{
		{typ, "pay", "pay", true},
		{typ, "retired", "retired", true},
		{nil, "pay", "pay", true},
		{typ, "secret", "pay152911", false},
	} {
		receipt := &pb.Receipt{Identity: journal.IdentityOf(c.first, app.Identity{})}
		if e, _ := errors.AsType[*api.Error](errUnverified(c.typ, c.again, "e", receipt)); e.First.SameName != c.want {
			t.Errorf("%s after %s: SameName is %t", c.again, c.first, e.First.SameName)
		}
	}
}
