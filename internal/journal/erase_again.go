package journal

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// soundErasuresVersion is the first whose hosts finish every erasure. An earlier host could lower the position in a row
// of kindErasure, and the second stage then ended with nothing redacted. The actor's [erasedMark] still has the true one.
const soundErasuresVersion = 14

// EraseAgainJob repeats the second stage of each actor's last erasure. That changes no later turn, and no row that is
// redacted already. It begins once no earlier host can come back, and undo an erasure behind it.
func (s *Sweeps) EraseAgainJob() *SweepJob {
	return &SweepJob{
		id: sweepErasures, kinds: []kind{kindSent}, mendsBefore: soundErasuresVersion,
		picks:  func(r sweptRow) bool { return string(r.name) == erasedMark },
		revise: eraseAgain,
		prepare: func() error {
			for !s.mayWrite(soundErasuresVersion) {
				if !wake.After(s.ctx, time.Second) {
					return ErrEnded
				}
			}
			return nil
		},
	}
}

func eraseAgain(a *Actor, rows []sweptRow, _ *Visit) (Aside, error) {
	var last pb.Count
	err := decode(a.key(kindSent, nil, []byte(erasedMark)), rows[0].value, &last)
	if err := a.s.checked(err); err != nil || last.Position == 0 { // as before cluster version 12, which brought the fault
		return nil, err
	}
	return func(d *Draft) error {
		d.redactUpTo(last.Position)
		return nil
	}, nil
}
