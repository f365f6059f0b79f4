package disk

// The first byte of every key says whose row it is. The values are part of the
// disk format: add to them, and never reuse one.
const (
	// Rows that belong to this disk alone.
	KindRunFile   = 0x00 // a file of the sorted runs; see sorted.go
	KindDisk      = 0x01 // identity, sync number, and what it saw of its peers'
	KindTableCopy = 0x02 // this node's copy of the directory's tables
	KindReplica   = 0x03 // a replica's Raft state
	KindLog       = 0x04 // the entries of a replica's Raft log that have been spilled; see entries.go
	KindPromise   = 0x06 // what a forced recovery is to keep of a store that was set aside, if the table cannot say
	KindHistory   = 0x07 // this node's history, and the others that it has met
	KindRemnant   = 0x08 // what a replica that missed a split had of the upper half
	KindPurge     = 0x0c // a span whose dead rows are to leave the files

	// Rows that are replicated.
	KindDirectory = 0x10
	KindJournal   = 0x20        // the first of the journal's kinds, which run up to 0x4f
	KindHead      = KindJournal // the one that has actors' states
	KindReceipt   = 0x21        // the one that has ids for their actor's life
	KindSent      = 0x22        // and the two that count mail
	KindReceived  = 0x23
	// From this one on, each of those is a partition: it is written for a while, and later
	// deleted whole. No file holds rows of two, so none is rewritten for the sake of another.
	KindPartition        = 0x30
	KindReceiptPartition = 0x3c // the first that has ids, and not history
	kindsEnd             = 0x50

	// No row is of this kind. It comes last, so that no table of rows spans it.
	kindNothing = 0xff
)
