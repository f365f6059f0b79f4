package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/solo"
)

type (
	bills struct{ Seen []string }
	bill  struct {
		Number string `json:"number"`
		Limit  *int   `json:"limit_cents"`
	}
	earlierBill struct {
		Invoice string `json:"invoice,omitempty"`
		Number  string `json:"number,omitempty"`
		Euros   int    `json:"limit_euros,omitempty"`
	}
	hooked struct {
		Cents int `json:"cents"`
	}
)

func (b bill) Apply(t *actor.Turn[bills]) error {
	t.State.Seen = append(t.State.Seen, fmt.Sprint(b.Number, " limited: ", b.Limit != nil))
	return nil
}

func (h hooked) Apply(t *actor.Turn[bills]) error {
	t.State.Seen = append(t.State.Seen, fmt.Sprint(h.Cents, " cents"))
	return nil
}

func startBills(t *testing.T) (flags string) {
	t.Parallel()
	url, stop := solo.Start(actor.Define("bills",
		actor.On[bill]("bill", actor.Convert(func(old earlierBill) (bill, error) { return bill{old.Invoice + old.Number, new(100 * old.Euros)}, nil })),
		actor.On[hooked]("hooked", actor.IDFrom("/id"), actor.KeyFrom("/data/order"))))
	t.Cleanup(stop)
	return " --timeout 1m --url " + url
}

func TestImportKnowsAMessagesEarlierForms(t *testing.T) {
	at := startBills(t)
	const by = "import bills bill --key-field order --id-field "
	wantSaid(t, by+"invoice"+at, `{"order": "a", "invoice": "I1"}`, exitOK)
	wantSaid(t, by+"invoice"+at, "order,invoice\na,I2\n", exitFailed, "an earlier form")
	wantSaid(t, by+"number"+at, "order,number,limit_cents\na,I3,\n", exitOK)
	wantSaid(t, by+"number"+at, "order,number\na,I4\n", exitOK)
	wantSaid(t, "export bills"+at, "", exitOK, `["I1 limited: true","I3 limited: false","I4 limited: false"]`)
}

func TestAnIDWithoutAFieldCountsOnceByEveryDoor(t *testing.T) {
	at := startBills(t)
	const event = `{"id": "e1", "data": {"order": "a"}, "cents": 900}`
	wantSaid(t, "send bills hooked -"+at, event, exitOK)
	wantSaid(t, "import bills hooked"+at, event, exitOK, "0 applied, 1 applied before")
	wantSaid(t, "import bills hooked --id backfill --id-field id"+at, event, exitFailed, "send it with the body's")
	wantSaid(t, "send bills hooked -"+at, `{"id": "e2", "data": {"order": "a", "cents": 900}}`, exitFailed, "no place")
	wantSaid(t, "export bills"+at, "", exitOK, `["900 cents"]`)
}

func TestADirtyFileIsMendedAndImportedAgain(t *testing.T) {
	at := startBills(t)
	const dirty = "id,data.order,cents\n1,a,1\n2,a,\n3,a,3\n4,a,four\n"
	wantSaid(t, "import bills hooked"+at, dirty, exitFailed, "line 3: cents", "line 5: cents", "from line 4 on", "--one-header")
	wantSaid(t, "export bills"+at, "", exitOK, `["1 cents"]`)
	mended := strings.NewReplacer("a,\n", "a,2\n", "four", "4").Replace(dirty)
	wantSaid(t, "import bills hooked"+at, mended, exitOK, "3 applied, 1 applied before")
	wantSaid(t, "export bills"+at, "", exitOK, `["1 cents","2 cents","3 cents","4 cents"]`)
}
