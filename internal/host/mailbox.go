package host

// mailbox is an actor's jobs that await their turns.
//
// Those that come back from a wait for a predecessor go before all that are yet to be screened, which came after them.
// At the back, each would make all its successors in the mailbox wait too, and a busy actor's chain would never catch up.
type mailbox struct {
	jobList
	lastRecalled *job // nil if there are none
}

func (m *mailbox) pop() *job {
	if m.first == m.lastRecalled {
		m.lastRecalled = nil
	}
	return m.jobList.pop()
}

// add puts jobs last.
func (m *mailbox) add(jobs jobList) { m.jobList = m.before(jobs) }

// cutIn puts jobs before all but the recalled.
func (m *mailbox) cutIn(jobs jobList) {
	switch at := m.lastRecalled; at {
	case nil:
		m.jobList = jobs.before(m.jobList)
	case m.last:
		m.add(jobs)
	default:
		at.next, jobs.last.next, m.length = jobs.first, at.next, m.length+jobs.length
	}
}

func (m *mailbox) recall(j *job) {
	m.cutIn(listOf(j))
	m.lastRecalled = j
}

// recallFirst puts jobs before even the other recalled.
func (m *mailbox) recallFirst(jobs jobList) {
	if m.jobList = jobs.before(m.jobList); m.lastRecalled == nil {
		m.lastRecalled = jobs.last
	}
}
