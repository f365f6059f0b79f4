// Package client sends messages to a Keelhaul cluster and reads its actors.
//
//	trust, err := client.Trusting("ca.crt")
//	c, err := client.New(client.Config{
//		URLs:  []string{"https://10.0.0.1:7700", "https://10.0.0.2:7700"},
//		TLS:   trust,
//		Token: os.Getenv("KEELHAUL_TOKEN"),
//		Types: []actor.Definition{freight.Shipments},
//	})
//	defer c.Close()
//
//	box := actor.Key[freight.Shipment]("box-1")
//	receipt, err := client.Ask(ctx, c, "customs/812", box, freight.CustomsFee{Account: "acme", Cents: 900})
//	shipment, err := client.Read(ctx, c, box)
//
// [Send], [Ask] and [Read] are checked by the compiler. The methods of [Client]
// do the same by name, for programs that lack the actors' Go types, and
// [Client.Go] sends without waiting. Make one Client and share it: it finds each
// actor's host, gathers concurrent messages into batches, and retries through
// any failure for as long as the context allows.
//
// # What a result means
//
// Without an error, the message is applied, once, and saved. An error that
// matches [ErrUnknown] means that it may be applied, now or later: send it again
// with the same id to find out. After any other error but [ErrBadReply], this call
// has not changed the actor's state, and never will.
//
// # Order
//
// One Client's messages to one actor are applied in the order in which it took
// them. It does not wait for one to be answered before it sends the next; each
// names its predecessor, and the host holds it back until that is applied. See
// [Ordering] for how far ahead that can run.
//
// A message that the cluster rejects leaves the line, and those behind it close
// up. So does one whose context ends, provided that it is certainly not applied.
// If it might be, its caller gets [ErrUnknown] at once, but the Client goes on
// sending it, until Close if need be. To drop it would let a delayed copy land
// after its successors.
//
// For the same reason a message stays if one attempt is in doubt and a later one is
// rejected, as when its handler hangs or kills its host. Its caller gets the rejection
// and [ErrUnknown]. Each later message to that actor has it tried again first, and
// fails with a [BlockedError] while it is still rejected. To go on, mend the cause, or
// give up its order with [Client.Forget].
//
// # How it works
//
// A message joins its actor's line (line.go). A line with something to send
// waits in a lane (lane.go), which turns lines into requests (batch.go). A batch
// is answered only when its slowest message is, so lanes keep apart what might
// be slow: each node has one for the actors that it hosts, one for those that it
// would forward to, and one for retries. What a node cannot take soon waits in its
// lane, and not at the node. The lines of a shard that fails wait apart (hold.go),
// in silence if it is cut off (stranded.go). When it is back they go by a fourth
// lane, in batches of a size that the host answers in good time. Routes and the
// nodes' health (routes.go, node.go) only choose between lanes. They may be wrong at
// no cost but time, since every node answers for every actor. When all of them are
// slow, the Client spends time to save them work (congestion.go).
package client
