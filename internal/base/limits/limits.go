// Package limits states how large anything may be, from a client's id to a frame
// between nodes, and has the compiler check that each thing fits in what carries it.
//
// The rule is that whatever is saved can be replicated, copied to a new replica,
// read, backed up and restored. A size is therefore judged before the thing is
// saved, and never afterwards: what is in a Raft log cannot be taken back.
//
//	a turn's inputs and output ≤ Change ≤ Entry ≤ Raft message ≤ Frame
//	                             Change ≤ Row ≤ snapshot chunk ≤ Frame
//	                                      Row ≤ Page ≤ Entry
//	a reply, a state, a page of history ≤ Answer ≤ Frame, Response
//
// All sizes are in bytes.
package limits

const (
	kib = 1 << 10
	mib = 1 << 20
)

// What clients and programs choose. Each is checked where it comes in.
const (
	Name = 64  // of a type, message, collection or service
	Key  = 256 // of an actor or an item, and a timer's name
	ID   = 128 // of a client's message
	Body = 1 * mib
	Item = 64 * kib // a value in a collection

	// IndexText is how much of a text an index sorts by, and so the longest bound of a range.
	IndexText = 256

	// Output is all that a handler may have one turn write: state, reply, mail,
	// timers and items, each with its names.
	Output = 8 * mib

	// Prose is not refused for its length, but [Cut] to it.
	Reason = 4 * kib  // for a refusal or a failure, and any error's detail
	Crash  = 16 * kib // what a process said as it died
)

// What the runtime makes of those, as it is encoded.
const (
	// Stamp is how much of an old value's stamp counts against no limit.
	Stamp = 128 * kib
	// Schema is what a stored value says of the type that wrote it.
	Schema = 64 * kib
	// Fields is the stored form of a message or an item whose JSON is within its limit.
	Fields = Body + Stamp
	// Message is mail, a timer's message, a request or a result, with its JSON, its fields and its schema.
	Message = Body + Fields + Schema + envelope
	// Stored is all the values and names that one turn writes, which [Output] counts only in part.
	Stored = 26 * mib
	// Change is a turn or an aside in the log. Every row of an actor is written
	// by one, and the journal measures each before it takes it.
	Change = 27 * mib
	// Row is a key and its value. The key adds the actor's address.
	Row = Change + envelope
	// Page is rows on their way to or from a backup.
	Page = PageFull + Row + envelope
	// Entry is a Raft command. Replication refuses a larger one.
	Entry = 32 * mib
	// Answer is the JSON that a host gives for one request, and the replies to one batch.
	Answer = 48 * mib
	// Frame is one message between nodes, on a shared connection or in a snapshot.
	Frame = 64 * mib
	// Response is the body of an HTTP response. A client reads this much.
	Response = 512 * mib
)

// Whatever gathers small things takes no more once it holds this much. So it may
// exceed this by its last item, which is always taken, however large.
const (
	EntryFull   = 512 * kib // changes in an entry
	MessageFull = 1 * mib   // entries in a Raft message
	ChunkFull   = 256 * kib // rows in a snapshot's chunk
	PageFull    = 512 * kib // rows in a backup's page
	MailFull    = 1 * mib   // bodies in a delivery of mail
	ItemsFull   = 1 * mib   // values in a page of a collection
	TurnsFull   = 1 * mib   // turns in a host's page of history, as JSON
	FeedFull    = 4 * mib   // records in a page of the feed, as JSON
	HistoryFull = 16 * mib  // those pages, joined into one response
)

// Counts.
const (
	BatchSends = 1000
	PageItems  = 1000 // turns, items or messages in one page
	Indexes    = 16   // of one type
	RunOfMail  = 128  // pieces in a delivery
)

// Escaped is how many times longer JSON can make a text, as with \u0000.
const Escaped = 6

// envelope is ample for the names, ids, numbers and framing around any one thing.
const envelope = 2 * kib

// The largest forms of a turn's record, or a parked message, in JSON.
const (
	shownInList = Escaped * (envelope + Reason + Crash)
	// Shown has a body and a result as well.
	Shown = shownInList + 2*Body + Escaped*Reason
)

// The chain. Each line is "room - contents", and does not compile if that is negative.
const (
	// Beside its output, a turn writes the message and a sequel's result to the history,
	// and may owe an answer or a timer's repeat. One that ends its actor deletes up to 256 items. Each index adds three rows at most.
	_ uint = Stored - (2*Output + 4*Message)
	_ uint = Change - (Stored + 2*Reason + (256+3*Indexes)*envelope)
	// An aside may park a message, with its result, and write its timer again.
	_ uint = Change - (4*Message + Reason + Crash + 4*envelope)

	_ uint = Entry - (EntryFull + Change + envelope)
	_ uint = Entry - (Page + envelope)
	_ uint = Frame - (2*MessageFull + Entry + envelope) // the 2 is for the framing of tiny items
	_ uint = Frame - (2*ChunkFull + Row + envelope)
	_ uint = Frame - (MailFull + Message + RunOfMail*envelope)

	_ uint = Answer - Output // a reply
	_ uint = Answer - (TurnsFull + Shown)
	_ uint = Answer - (ItemsFull + Output + PageItems*Escaped*envelope)
	_ uint = Frame - (Answer + Reason + envelope)
	_ uint = Frame - (FeedFull + Shown + Answer) // a host's part of a page of the feed, whose last turn has a state

	_ uint = Response - (Answer + BatchSends*Escaped*(Reason+envelope)) // to a batch
	_ uint = Response - (HistoryFull + Answer)                          // a history
	_ uint = Response - (2*Answer + FeedFull + Shown)                   // a page of the feed
	_ uint = Response - 2*PageItems*shownInList                         // a list, whose last shard may overshoot
)
