package actor_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values/schema"
)

func TestBugIndentedRawJSONOverfillsATurn(t *testing.T) {
	const documents actor.Collection[Vault, string, json.RawMessage] = "things"
	d := &depot{t: t, stamp: true}
	putMany := func(count int, document string) error {
		return d.turn(func(t *actor.Turn[Vault]) {
			for i := range count {
				documents.Put(t, fmt.Sprint(i), json.RawMessage(document))
			}
		}, actor.Holds(documents))
	}
	indented := "[" + strings.Repeat("\n"+strings.Repeat(" ", 120)+"1,", 30) + "1]"
	wantNoError(t, "putting", putMany(4000, indented))
	size, changes := 0, d.rows.Changes()
	for _, r := range changes {
		size += len(r.Value)
	}
	var back json.RawMessage
	if err := schema.Decode(changes[len(changes)/2].Value, &back); size > limits.Output || string(back) != indented {
		t.Errorf("the turn writes %d bytes, and a document comes back as %.40q, %v", size, back, err)
	}
}
