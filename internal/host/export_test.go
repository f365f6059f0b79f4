package host

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Send is [Host.SendBatch] for one message.
func (h *Host) Send(s *api.Send, request uint64, deadline time.Time, done func(api.Ack, error)) {
	s.Request = request
	h.SendBatch(&Batch{Sends: []*api.Send{s}, Deadline: deadline, Answer: func(_ int, ack api.Ack, err error) { done(ack, err) }})
}

// Unsaved is how many bytes are in the callers' accounts, and how many in the one that they share.
func (h *Host) Unsaved() (callers, shared int64) {
	for c := range h.clients.All() {
		callers += c.unsaved.Load()
	}
	return callers, h.spared.Load()
}

// DeliverFunc is [Config.Deliver] for one delivery.
type DeliverFunc func(d *Delivery, done func(Receipt))

// Singly takes batches apart.
func Singly(deliver DeliverFunc) func([]*Delivery) {
	return func(batch []*Delivery) {
		for _, d := range batch {
			deliver(d, d.Done)
		}
	}
}

// Receive is [Host.ReceiveBatch] for one delivery.
func (h *Host) Receive(d *Delivery, done func(Receipt, error)) {
	h.ReceiveBatch([]*Delivery{d}, func(_ int, r Receipt, err error) { done(r, err) })
}

// HoldReads takes every place for a read of the disk, as a slow device would.
func (h *Host) HoldReads() (release func()) {
	held := 0
	for h.reads.TryTake() {
		held++
	}
	return func() {
		for range held {
			h.reads.Release()
		}
	}
}

// Firing is how many timers have been taken from the disk, and are not yet answered.
func (h *Host) Firing() int64 { return h.nFiring.Load() }
