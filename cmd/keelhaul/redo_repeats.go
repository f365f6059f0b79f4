package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Before cluster version 14, a dead letter that came back under a new id did not name its first. So no host can tell
// that its event has been applied. A later turn with the same message may be that letter, and only an operator knows.

// likeness is a digest of an actor, a message's name and its body.
type likeness [sha256.Size]byte

// likenessesOf has one for the whole body, and one without each value that the id may have been taken from.
func likenessesOf(t *api.FoundTurn) (all []likeness) {
	var body any
	decoder := json.NewDecoder(bytes.NewReader(t.Body))
	if decoder.UseNumber(); decoder.Decode(&body) != nil {
		return nil
	}
	note := func() {
		text, _ := json.Marshal([]any{t.Key, t.Message, body}) // it has just been decoded
		all = append(all, sha256.Sum256(text))
	}
	note()
	blankEachID(body, t.ID, note)
	return all
}

// blankEachID calls note once for each field whose value is part of the id, while that field is null.
func blankEachID(value any, id string, note func()) {
	fields, _ := value.(map[string]any)
	for name, field := range fields {
		switch field.(type) {
		case string, json.Number:
			if text := fmt.Sprint(field); text != "" && strings.Contains(id, text) {
				fields[name] = nil
				note()
				fields[name] = field
			}
		default:
			blankEachID(field, id, note)
		}
	}
}

// holdRepeats fails the unlinked refusals that a later unlinked turn is like.
func (p *redoPlan) holdRepeats(ctx context.Context, conn *connection, refusals api.TurnSearch) error {
	suspects := map[likeness][]*refusedTurn{} // in the order of their positions
	for i := range p.Turns {
		if t := &p.Turns[i]; t.State == toRedo && !t.Anyway {
			for _, l := range t.likenesses {
				suspects[l] = append(suspects[l], t)
			}
		}
	}
	if len(suspects) == 0 {
		return nil
	}
	search := api.TurnSearch{Type: refusals.Type, TurnFilter: api.TurnFilter{Message: refusals.Message, SinceMs: refusals.SinceMs}}
	return searchTurns(ctx, conn, search, func(later *api.FoundTurn) error {
		if !later.Unlinked {
			return nil
		}
		for _, l := range likenessesOf(later) {
			for ; len(suspects[l]) > 0 && suspects[l][0].Position < later.Position; suspects[l] = suspects[l][1:] {
				t := suspects[l][0]
				t.State, t.Reason = redoFailed, fmt.Sprintf("turn %d has the same message under another id, "+
					"and may be its dead letter; list it in --except or in --anyway", later.Position)
			}
		}
		return nil
	})
}
