package api

// VouchAll asks which nodes wait to learn whether their disks are old copies. With Confirm it says that none is.
type VouchAll struct {
	Confirm bool `json:"confirm,omitempty"`
	// Only, if given, confines the confirmation to the nodes that were listed with these values of [Voucher.Start].
	Only []string `json:"only,omitzero"`
}

// Vouchers is the answer to a [VouchAll].
type Vouchers struct {
	Nodes []Voucher `json:"nodes"`
}

// Voucher is about a running node that waits, or that could not be asked.
type Voucher struct {
	Name    string `json:"name"`
	Waiting string `json:"waiting,omitempty"` // for what
	Vouched bool   `json:"vouched"`
	// Start names this start of the node on this disk. A folder can be exchanged only between two starts.
	Start string `json:"start,omitempty"`
	// Refusal says why the operator's word is not taken for this node.
	Refusal string `json:"refusal,omitempty"`
}

// Settings changes those of the cluster's settings that it names.
type Settings struct {
	// DisksNeverRestored is as in [Init].
	DisksNeverRestored *bool `json:"disks_never_restored,omitempty"`
	// RetentionMs likewise.
	RetentionMs *int64 `json:"retention_ms,omitempty"`
	// Confirm is the id of a history, and the operator's word that its recovery has lost no setting that still matters.
	Confirm *string `json:"confirm,omitempty"`
}
