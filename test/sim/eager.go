package sim

// A host packs actors once it has tens of thousands, looks ahead in a long mailbox, and keeps the sends of a caller
// with a backlog. No simulated load comes near any of those. So from eagerSeeds on, hosts do all three whenever they can.
const eagerSeeds = 8_000_000

func (s *Scenario) aimAtBusyHosts() { s.Eager, s.Rate = true, 40 }
