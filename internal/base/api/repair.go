package api

// RepairWait says why the replicas of absent nodes are not being rebuilt, although that is due.
type RepairWait struct {
	Shards int `json:"shards"`
	// Room and Processors name the nodes that would take them, by what each has too little of.
	Room       []string `json:"room,omitempty"`
	Processors []string `json:"processors,omitempty"`
}
