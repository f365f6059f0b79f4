package host

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

func TestRoutesThatMustWaitLeaveLargeMailOnTheDisk(t *testing.T) {
	for name, receivers := range map[string]int{"for one receiver": 1, "for the shard": 5000} {
		r := newRelay(nil)
		r.scanned = true
		mail := &pb.Mail{Number: 7, Body: make([]byte, keepBytes+1)}
		for i := range 5000 {
			r.post(journal.Route{From: ident.Actor{Key: fmt.Sprint(i)}, To: ident.Actor{Key: fmt.Sprint(i % receivers)}}, mail)
		}
		kept := 0
		for _, rt := range r.routes {
			if kept += len(rt.run); rt.next != mail.Number {
				t.Fatalf("waiting %s, a route would begin at %d", name, rt.next)
			}
		}
		if kept == 0 || kept > maxReceivers {
			t.Errorf("waiting %s, %d routes keep their mail in memory", name, kept)
		}
	}
}
