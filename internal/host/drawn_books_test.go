package host_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// drawnBooks is a story in which each fee is to be charged once, by an operator who does as docs/recovery.md says.
type drawnBooks struct {
	*story
	*rand.Rand
	fees, amends int
	receivers    []replica // that the ledger may go back to
	senders      []pastShop
}

// pastShop is a replica of the shop, and how many fees there had been by then.
type pastShop struct {
	replica
	fees int
}

// Either end may lose several rounds. A repeat may say something else than the lost turn did, and is then skipped. The cluster may begin before the upgrade, and be restored after any round.
func TestBooksBalanceThroughDrawnSkipsRestoresAndUpgrades(t *testing.T) {
	for seed := range uint64(*recoveryRuns) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inStory(t, func(s *story) {
				b := &drawnBooks{story: s, Rand: rand.New(rand.NewPCG(seed, 4))}
				if b.draws("an earlier version", 2) {
					s.atVersion11.Store(true)
					b.charge()
					b.recoverLedger()
					b.settle()
					s.upgrade()
				}
				for range 4 {
					if b.draws("a restore", 3) {
						b.restore()
						b.receivers, b.senders = nil, nil
					}
					b.round()
				}
			})
		})
	}
}

func (b *drawnBooks) draws(what string, oneIn int) bool {
	drawn := b.IntN(oneIn) == 0
	if drawn {
		b.t.Log(what)
	}
	return drawn
}

func (b *drawnBooks) round() {
	if b.senders = append(b.senders, pastShop{b.copyOf(shop), b.fees}); b.draws("an older copy of the shop", 2) {
		b.senders = b.senders[:1+b.IntN(len(b.senders))]
	}
	past := b.senders[len(b.senders)-1]
	sender, before := past.replica, past.fees
	b.charge()
	for again := 0; again < 3 && !b.draws("no more recoveries of the shop", 3); again++ {
		b.recover(sender)
		b.forgotten(pb.ScanQuestion_LIST) // waits for the scan, since no list can have what both ends forget
		b.t.Log("the shop is recovered")
		if b.draws("a newer copy of it", 2) {
			sender = b.copyOf(shop)
		}
		for range b.IntN(3) {
			fee := before + 1 + b.IntN(b.fees-before)
			course := fmt.Sprintf("fee%d: charge%[1]d%s", fee, strings.Repeat("'", b.IntN(2)))
			b.t.Log("again", course)
			b.set(course)
			b.play(fmt.Sprint("fee", fee))
			b.judge(func(string) bool { return true })
		}
	}
	if b.draws("the ledger is recovered", 2) {
		b.recoverLedger()
	}
	b.settle()
}

func (b *drawnBooks) charge() {
	for range 1 + b.IntN(3) {
		b.fees, b.receivers = b.fees+1, append(b.receivers, b.copyOf(ledger))
		b.set(fmt.Sprintf("fee%d: charge%[1]d", b.fees))
		b.play(fmt.Sprint("fee", b.fees))
	}
}

func (b *drawnBooks) recoverLedger() {
	b.receivers = b.receivers[:1+b.IntN(len(b.receivers))]
	b.recover(b.receivers[len(b.receivers)-1])
}

// settle makes up for what is listed as lost, but for the pieces that were judged, since those were all skipped.
func (b *drawnBooks) settle() {
	var list *pb.ScanAnswer
	b.retry(func() (err error) {
		list, err = b.host.Load().Answer(b.t.Context(), &pb.ScanQuestion{For: pb.ScanQuestion_LIST, Cursor: journal.CursorAt(b.ranges[ledger].Start)})
		return err
	})
	for _, lost := range list.Forgotten {
		for range int(lost.Pieces) - int(lost.Judged) {
			b.amends++
			b.Must(<-b.post(b.at("1"), "task", fmt.Sprint(b.amends), task{b.t.Name(), "amends"}))
		}
	}
	b.forgotten(pb.ScanQuestion_RELEASE)
	if done := b.done("1"); len(done) != b.fees {
		b.t.Fatalf("%d fees are booked as %q, after a list of %v", b.fees, done, list.Forgotten)
	}
}
