package host_test

import (
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// The shop forgets three messages before the upgrade. The ledger then goes back to when it had some of them.
func TestBugMailTracedBeforeTheUpgradeIsLostUnlisted(t *testing.T) {
	for _, steps := range []string{
		"upgrade", "upgrade wait", "upgrade failover", "upgrade wait split", "upgrade recover", "release upgrade", "upgrade release",
		"a upgrade", "upgrade a", "upgrade b", "upgrade a b c", "a b c upgrade",
	} {
		for kept, name := range []string{"none", "one", "two", "all"} {
			t.Run(steps+", keeps "+name, func(t *testing.T) {
				inStory(t, func(s *story) {
					s.atVersion11.Store(true)
					s.set("a: x; b: y; c: z")
					sender, receivers := s.copyOf(shop), []replica{s.copyOf(ledger)}
					for _, task := range []string{"a", "b", "c"} {
						s.play(task)
						receivers = append(receivers, s.copyOf(ledger))
					}
					s.recover(sender)
					s.wantForgotten("before the upgrade", 3, 0, 0)
					for step := range strings.FieldsSeq(steps) {
						switch step {
						case "upgrade":
							s.upgrade()
						case "wait":
							time.Sleep(5 * time.Second)
						case "failover":
							s.failOver(shop)
						case "split":
							s.split(shop)
						case "recover":
							s.recover(s.copyOf(shop))
						case "release":
							s.forgotten(pb.ScanQuestion_RELEASE)
						default:
							s.play(step)
						}
					}
					s.recover(receivers[kept])
					s.forgotten(pb.ScanQuestion_LIST)
					s.play("a b c")
					if lost, known := s.losses(); known != !strings.HasPrefix(steps, "a ") || known && lost != 3-kept {
						s.t.Errorf("%d pieces are listed as lost, and that is known: %v", lost, known)
					}
					untraced := 1 // which stands for the shard that version 11 recovered
					if strings.Contains(steps, "release") {
						untraced = 0
					}
					listed := s.forgotten(pb.ScanQuestion_LIST)
					if listed[pb.Forgotten_TRACED] > 0 || listed[pb.Forgotten_UNTRACED] != untraced {
						s.t.Errorf("the repeats have left %v", listed)
					}
					s.want("after the repeats", strings.Join([]string{"x", "y", "z"}[:kept], " "))
				})
			})
		}
	}
}
