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
// has not changed the actor's state, and never will. A call that repeats an id which the
// Client is still sending shares that doubt. Only success, or [CodeRefused], ends a doubt.
//
// # One cluster
//
// A Client belongs to the first cluster that answers it, and names that in every later
// request. A node of another cluster, at an address that has been reused, applies nothing,
// and the Client turns to other nodes. A restore makes a new cluster, and so needs a new
// Client: once most of [Config.URLs] have answered for another cluster, and its own has not
// been heard from for 10 s, calls end with [CodeWrongCluster].
//
// A forced recovery may lose messages that were acknowledged. So that no later one passes them, the sends of a
// Client that has sent before it end with that code too. Make a new Client, and send those messages again first.
//
// # Order
//
// One Client's messages to one actor are applied in the order in which it took
// them. It sends those that wait as one chain: each names its predecessor, and the
// host holds it back until all ahead of it are applied, even if some are repeats.
// The next chain need not wait for the answer, since it names all that are unsettled.
//
// A message that the cluster rejects leaves the line, and those behind it close
// up. So does one whose context ends, provided that it is certainly not applied.
// If it might be, its caller gets [ErrUnknown] at once, but the Client goes on
// sending it, until Close if need be. To drop it would let a delayed copy land
// after its successors. Only if messages for actors that wait for an upgrade have used up
// [Config.MaxPendingBytes] does it have the cluster bar the copies of such a one, and drop it.
//
// For the same reason a message stays if one attempt is in doubt and a later one is
// rejected, as when its token has been revoked. Its caller gets the rejection
// and [ErrUnknown]. Each later message to that actor has it tried again first, and
// fails with a [BlockedError] while it is still rejected. To go on, mend the cause, or
// give up its order with [Client.Forget]. A handler that fails or hangs blocks nothing:
// the cluster bars the earlier copies, and the message is then certainly not applied.
//
// A message with ForgetID is given up once it has been in doubt for the cluster's retention, since
// to send it again could then apply it twice. A caller who still waits gets [CodeExpired] and [ErrUnknown].
// That doubt cannot be settled, so stop repeating the id: this Client gives the same answer again, and another might apply it twice.
// To use the id for a new message, call [Client.Forget] first.
//
// # Following a whole type
//
// [Feed] yields every turn of a type that has an [actor.Feed], in pages that each have a cursor to resume from.
//
// # Erasing
//
// [Erase] takes an actor's data out of every answer, and then off the disks.
package client
