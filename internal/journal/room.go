package journal

import (
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// askForRoomEvery is about as often as the disks are measured.
const askForRoomEvery = 250 * time.Millisecond

// awaitRoom returns once [Maintenance.Maintain] may write so many bytes. It fails only if the session is over.
func (s *Maintenance) awaitRoom(bytes int) error {
	for aged := time.Now(); s.Spend != nil && !s.Spend(bytes); {
		if !wake.After(s.ctx, askForRoomEvery) {
			return ErrEnded
		} else if time.Since(aged) >= s.slack() { // or no history would expire to make that room
			aged = time.Now()
			s.commit(s.ctx, func(*pb.Entry) {})
		}
	}
	return nil
}

// Uncommitted is how many bytes have been appended, and are not yet saved.
func (s *Appender) Uncommitted() int64 { return s.backlog.Load() }

// FreedByEnd is about how many saved bytes, beside its state, the actor's end or erasure would free. It stops counting at enough.
func (a *Actor) FreedByEnd(erases bool, enough int) (freed int, err error) {
	const mostRows = 4096 // of one kind
	count := func(kinds []kind, kept func(key, value []byte) (int, error)) {
		for _, k := range kinds {
			if freed >= enough || err != nil {
				return
			}
			err = a.s.walk(a.all(k), func(it *disk.Iterator) error {
				for ok, rows := it.First(), 0; ok && freed < enough && rows < mostRows; ok, rows = it.Next(), rows+1 {
					value, err := it.Value()
					if err != nil {
						return err
					}
					stays, err := kept(it.Key(), value)
					if freed += len(it.Key()) + len(value) - stays; err != nil {
						return err
					}
				}
				return nil
			})
		}
	}
	nothing := func(_, _ []byte) (int, error) { return 0, nil }
	if actorType, _, _ := strings.Cut(a.address, "/"); !erases && a.s.Keeping[actorType].IDsAfterEnd > 0 && len(a.State().Data) > 0 {
		count([]kind{kindReceipt}, nothing)
	}
	if count([]kind{kindItem, kindTimer}, nothing); erases {
		count([]kind{kindParked}, nothing)
		count(redactedKinds, func(key, value []byte) (int, error) {
			redacted, err := redact(key, value, uint64(a.position))
			if redacted == nil {
				redacted = value
			}
			return len(key) + len(redacted), err
		})
	}
	return freed, a.s.checked(err)
}
