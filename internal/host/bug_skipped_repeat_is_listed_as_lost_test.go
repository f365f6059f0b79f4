package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A release ends the sender's doubt before it hears of the skip, which the receiver then loses.
func TestBugSkippedRepeatIsListedAsLost(t *testing.T) {
	for doubt, again := range map[string]string{"same root": "a: y", "alike": "b: x", "unlike": "b: y", "untraced": "a: x", "lost at both ends": "a: x"} {
		t.Run(doubt, func(t *testing.T) {
			inStory(t, func(s *story) {
				s.set("a: x")
				sender, receiver := s.copyOf(shop), s.copyOf(ledger)
				switch s.play("a"); doubt {
				case "untraced":
					s.Must(<-s.post(s.at("1"), api.EraseMessage, "erasure", struct{}{}))
				case "lost at both ends":
					s.recover(receiver)
					s.forgotten(pb.ScanQuestion_RELEASE)
				}
				s.recover(sender)
				s.forgotten(pb.ScanQuestion_LIST)
				receiver = s.copyOf(ledger)
				s.set(again)
				s.play(again[:1])
				s.skipParked()
				s.forgotten(pb.ScanQuestion_FORGET)
				time.Sleep(time.Minute)
				s.recover(receiver)
				s.forgotten(pb.ScanQuestion_LIST)
				list, err := s.host.Load().Answer(t.Context(), &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(s.ranges[ledger].Start)})
				if s.Must(err); len(list.Forgotten) != 1 || list.Forgotten[0].Pieces != 1 || list.Forgotten[0].Judged != 1 {
					t.Errorf("the list has %v", list.Forgotten)
				}
			})
		})
	}
}
