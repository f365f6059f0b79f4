package journal

import (
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// newFeedRun copies the fed turns out of an entry that has been applied, and so decodes.
func newFeedRun(command []byte, first uint64, fed int) *feedRun {
	run := &feedRun{first: first, at: time.Now(), turns: make([]tailTurn, 0, fed)}
	var turn pb.Turn
	addresses, records := 0, 0
	skip := func([]byte) error { return nil }
	_ = decodeAround(command, turnsField, func(data []byte) error {
		turn = pb.Turn{}
		if _ = decodeAround(data, writesField, skip, turn.UnmarshalVTUnsafe); turn.Feed {
			run.turns = append(run.turns, tailTurn{turn.Actor, turn.Position, turn.Record})
			addresses, records = addresses+len(turn.Actor), records+len(turn.Record)
		}
		return nil
	}, skip)
	own := make([]byte, 0, records)
	for i, t := range run.turns {
		own = append(own, t.record...)
		run.turns[i].address, run.turns[i].record = strings.Clone(t.address), own[len(own)-len(t.record):]
	}
	run.bytes = int64((1+fed)*tailTurnOverhead + addresses + records)
	return run
}
