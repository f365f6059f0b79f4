package bench

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"
)

// savedLedger is all that one part of a run had acknowledged, so that another
// process can look for it later, as after a loss of power.
type savedLedger struct {
	Prefix    string
	Shipments []savedShipment
	Accounts  []accountState
	Cold      []coldReply
}

type savedShipment struct {
	Sent, Acked, Seen, Fees, Deadlines, StatusAt int32
	Status                                       uint8
	FeesCents, Paid                              int64
	Manifest                                     digest
}

// coldReply is how many events a stored shipment counted in one reply. What came before
// the run is not known, but no two replies may count alike, and none may be taken back.
type coldReply struct{ Shipment, Events int32 }

// checkColdReplies leaves only each stored shipment's highest.
func (l *ledger) checkColdReplies() {
	slices.SortFunc(l.cold, func(a, b coldReply) int {
		return cmp.Or(cmp.Compare(a.Shipment, b.Shipment), cmp.Compare(b.Events, a.Events))
	})
	for i, reply := range l.cold {
		if i > 0 && reply == l.cold[i-1] {
			l.fail("stored shipment %s counted %d events in the replies to two events", storedKey(int(reply.Shipment)), reply.Events)
		}
	}
	l.cold = slices.CompactFunc(l.cold, func(a, b coldReply) bool { return a.Shipment == b.Shipment })
}

// save is for when no more answers can come.
func (l *ledger) save(w io.Writer, prefix string) error {
	saved := savedLedger{prefix, make([]savedShipment, len(l.shipments)), l.accounts, l.cold}
	for i, s := range l.shipments {
		saved.Shipments[i] = savedShipment{s.sent, s.acked, s.seen, s.fees, s.deadlines, s.statusAt, s.status, s.feesCents, s.paid, s.manifest}
	}
	return gob.NewEncoder(w).Encode(saved)
}

func loadLedger(from io.Reader) (l *ledger, prefix string, err error) {
	var saved savedLedger
	if err := gob.NewDecoder(from).Decode(&saved); err != nil {
		return nil, "", fmt.Errorf("that is not a whole ledger of 'bench --ledger': %w", err)
	}
	l = newLedger(len(saved.Shipments), false)
	if len(saved.Shipments) == 0 || len(saved.Accounts) != len(l.accounts) {
		return nil, "", errors.New("the ledger is damaged")
	}
	l.accounts, l.cold = saved.Accounts, saved.Cold
	for i, s := range saved.Shipments {
		l.shipments[i] = shipment{sent: s.Sent, acked: s.Acked, seen: s.Seen, fees: s.Fees, deadlines: s.Deadlines,
			statusAt: s.StatusAt, status: s.Status, feesCents: s.FeesCents, paid: s.Paid, manifest: s.Manifest}
	}
	return l, saved.Prefix, nil
}

// Recheck reads back every actor in a ledger that a run wrote to [Config.Ledger], and sends
// nothing. Of the result, only what tells of checks is set.
func Recheck(ctx context.Context, config Config, saved io.Reader) (*Result, error) {
	l, prefix, err := loadLedger(saved)
	if err != nil {
		return nil, err
	}
	r, err := open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer r.close()
	r.ledger, r.prefix, r.rechecks = l, prefix, true
	checked := r.checkTotals(ctx) + r.checkStored(ctx)
	return &Result{ActorsChecked: checked, Wrong: l.wrong, Examples: l.examples}, ctx.Err()
}

// checkStored reads every stored shipment that the run has touched, and returns their number.
func (r *run) checkStored(ctx context.Context) int64 {
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	watchdog := time.AfterFunc(r.Patience, giveUp)
	defer watchdog.Stop()
	inParallel(len(r.ledger.cold), func(i int) {
		key, least := storedKey(int(r.ledger.cold[i].Shipment)), int64(r.ledger.cold[i].Events)
		got, err := readState[shipmentState](ctx, r.cluster, shipmentType, key)
		if err != nil {
			r.ledger.fail("stored shipment %s could not be checked: %v", key, err)
			return
		}
		watchdog.Reset(r.Patience)
		if got.Events < least {
			r.ledger.fail("stored shipment %s has %d events, and had acknowledged %d", key, got.Events, least)
		}
	})
	return int64(len(r.ledger.cold))
}
