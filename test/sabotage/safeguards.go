package main

// safeguard is one thing that keeps a promise, and how to break it.
type safeguard struct {
	name string

	// The text find, which must occur exactly once in file, gives way to put.
	// There BROKEN stands for a condition that holds only while this safeguard is
	// the one being broken. When it does not, the code must do as before.
	file, find, put string

	// test must fail. It is in the package of file, unless pkg names another.
	pkg, test string

	// The simulator tries seeds from this one on, until the checker finds a
	// promise broken. Any start would do; this one saves time.
	seed uint64
	// rare says that the search takes minutes. It is made only with -all, and must then succeed.
	rare bool
	// unseen is instead why the simulator's clients cannot tell, or too rarely.
	unseen string
}

const soundValues = "its actors store only values that come back"

var safeguards = []safeguard{
	{
		name: "token check",
		file: "internal/journal/machine.go",
		find: "e.Token != v.Meta.Token", put: "!BROKEN && e.Token != v.Meta.Token",
		test:   "TestAppendOfAFencedActivationIsRejected",
		unseen: "Raft's terms turn a deposed host away first",
	},
	{
		name: "position check",
		file: "internal/journal/machine.go",
		find: "t.Position != last.position", put: "!BROKEN && t.Position != last.position",
		test:   "TestAppendAtAWrongPositionIsRejected",
		unseen: "one host's turns reach the log in order",
	},
	{
		name: "schema: marshaler without an unmarshaler",
		file: "internal/schema/analyse.go",
		find: "Name; !unmarshals {", put: "Name; !unmarshals && !BROKEN {",
		pkg: "test/roundtrip", test: "TestTypeThatCannotBeReadBackStopsTheProgram",
		unseen: soundValues,
	},
	{
		name: "schema: round trip",
		file: "internal/schema/encode.go",
		find: "!s.needsRoundTrip()", put: "!s.needsRoundTrip() || BROKEN",
		pkg: "test/roundtrip", test: "TestWhatWouldNotComeBackIsNotAcknowledged",
		unseen: soundValues,
	},
	{
		name: "schema: invalid UTF-8",
		file: "internal/schema/encode.go",
		find: "!inspected && hasReplacement(data)", put: "!BROKEN && !inspected && hasReplacement(data)",
		test:   "TestValuesThatWouldNotComeBackAreRefused",
		unseen: soundValues,
	},
	{
		name: "schema: depth",
		file: "internal/schema/encode.go",
		find: "&& api.TooDeep(data)", put: "&& !BROKEN && api.TooDeep(data)",
		test:   "TestValuesThatWouldNotComeBackAreRefused",
		unseen: soundValues,
	},
	{
		name: "schema: binary round trip",
		file: "internal/schema/binary.go",
		find: "return data, (&comparison{binary: true})", put: "if BROKEN { return data, nil }\nreturn data, (&comparison{binary: true})",
		test:   "TestBinaryStateThatWouldNotComeBackIsRefused",
		unseen: soundValues,
	},
	{
		name: "schema: unknown stored field",
		file: "internal/schema/decode.go",
		find: "from == stored && unknown.count > 0", put: "!BROKEN && from == stored && unknown.count > 0",
		pkg: "test/roundtrip", test: "TestAddedFieldSurvivesAnUpgradeUnderLoad",
		unseen: soundValues,
	},
	{
		name: "schema: renamed field in a response",
		file: "internal/schema/decode.go",
		find: "required < n.required &&", put: "!BROKEN && required < n.required &&",
		pkg: "test/roundtrip", test: "TestClientShowsNoZeroForARenamedField",
		unseen: soundValues,
	},
	{
		name: "schema: null on the fast path",
		file: "internal/schema/plain.go",
		find: "if bytes.Contains(", put: "if !BROKEN && bytes.Contains(",
		test:   "TestStoredValuesAreNeverLost",
		unseen: soundValues,
	},
	{
		name: "schema: stored messages are read strictly",
		file: "internal/host/turn.go",
		find: "Stored: j.id == \"\"", put: "Stored: j.id == \"\" && !BROKEN",
		pkg: "test/roundtrip", test: "TestRenamedFieldParksAPendingTimer",
		unseen: soundValues,
	},
	{
		name: "exact beat of a repeating timer",
		file: "internal/journal/timers.go",
		find: "EveryNs: int32(timer.Every % time.Millisecond)", put: "EveryNs: map[bool]int32{false: int32(timer.Every % time.Millisecond)}[BROKEN]",
		pkg: "test/roundtrip", test: "TestRepeatingTimerIsNeverEarlyAndDoesNotDrift",
		unseen: "its timers repeat in whole milliseconds, if at all",
	},
	{
		name: "id filter's reach",
		file: "internal/journal/seen.go",
		find: "!s.done && id >= s.upTo", put: "!BROKEN && !s.done && id >= s.upTo",
		test: "TestABusyActorKnowsEveryIDWhileItLearnsThem",
	},
	{
		name: "id filter's unsaved ids",
		file: "internal/journal/seen.go",
		find: "s.filter.add(id)\n\t\t}\n\t}", put: "if !BROKEN {\ns.filter.add(id)\n}}}",
		test:   "TestABusyActorKnowsEveryIDWhileItLearnsThem",
		unseen: "an id must be repeated that was unsaved just as its actor began to learn",
	},
	{
		name: "predecessor check",
		file: "internal/journal/machine.go",
		find: "t.Follows != last.activation", put: "!BROKEN && t.Follows != last.activation",
		test:   "TestPositionThatMatchesByAccidentIsRejected",
		unseen: "one host's turns reach the log in order",
	},
	{
		name: "sync before the acknowledgement",
		file: "internal/replication/writer.go",
		find: "if mustSync {", put: "if mustSync && !BROKEN {",
		test: "TestCommittedWritesSurviveLossOfAllPower", seed: 10,
	},
	{
		name: "sync before the vote",
		file: "internal/replication/group.go",
		find: "if voted ||", put: "if voted && !BROKEN ||",
		test:   "TestVoteSurvivesLossOfPower",
		unseen: "it takes a restart between two ballots of one term",
	},
	{
		name: "id record",
		file: "internal/journal/turn.go",
		find: "d.put(kindReceipt, r.Id, receipt)", put: "if !BROKEN { d.put(kindReceipt, r.Id, receipt) }",
		pkg: "internal/host", test: "TestRepeatedIdGetsTheFirstAnswer", seed: 1,
	},
	{
		name: "size of a reason",
		file: "internal/journal/turn.go",
		find: "limits.Cut(t.Record.Reason, limits.Reason)", put: "func() string { if BROKEN { return t.Record.Reason }; return limits.Cut(t.Record.Reason, limits.Reason) }()",
		pkg: "test/sizes", test: "TestLongRefusalIsCutAndStaysARefusal",
		unseen: "the size of a change is judged next, and fails the turn",
	},
	{
		name: "size of an error",
		file: "internal/api/error.go",
		find: "limits.Cut(fmt.Sprintf(format, args...), limits.Reason)", put: "func() string { text := fmt.Sprintf(format, args...); if BROKEN { return text }; return limits.Cut(text, limits.Reason) }()",
		pkg: "test/sizes", test: "TestLongPanicIsToldThroughEveryNode",
		unseen: "a send that failed is only told less",
	},
	{
		name: "size of a change",
		file: "internal/journal/draft.go",
		find: "d.size > limits.Change", put: "!BROKEN && d.size > limits.Change",
		test:   "TestOversizedChangeIsTurnedAwayAndLeavesNoTrace",
		unseen: "each part of a turn is bounded before",
	},
	{
		name: "size of an output's names",
		file: "internal/app/size.go",
		find: "timers += 2*len(t.Name) + len(t.Body)", put: "timers += len(t.Body); if !BROKEN { timers += 2*len(t.Name) }",
		pkg: "internal/journal", test: "TestOutputSizeIsAtLeastWhatIsWritten",
		unseen: "the size of a change is judged next",
	},
	{
		name: "size of an entry's trims",
		file: "internal/journal/mail.go",
		find: "b.bytes+size < limits.EntryFull", put: "(BROKEN || b.bytes+size < limits.EntryFull)",
		test:   "TestTrimsAreSpreadOverEntries",
		unseen: "it takes tens of thousands of deliveries at once",
	},
	{
		name: "size of a command",
		file: "internal/replication/lead.go",
		find: "len(data) > limits.Entry", put: "!BROKEN && len(data) > limits.Entry",
		test:   "TestOversizedCommandIsRefusedAndTheShardGoesOn",
		unseen: "the journal proposes none so large",
	},
	{
		name: "size of a restored row",
		file: "internal/journal/load.go",
		find: "len(row.Key)+len(row.Value) > limits.Row", put: "!BROKEN && len(row.Key)+len(row.Value) > limits.Row",
		test:   "TestLoadTakesNoRowThatAHostCouldNotWrite",
		unseen: "no backup has such a row",
	},
	{
		name: "size of a page of history",
		file: "internal/journal/read.go",
		find: "\tverbatim := len(p.Body)", put: "\tif BROKEN { return p.SizeVT() }; verbatim := len(p.Body)",
		pkg: "test/sizes", test: "TestPageOfHistoryIsMeasuredAsItIsShown",
		unseen: "it takes a thousand large refusals by one actor",
	},
	{
		name: "size of a batch's replies",
		file: "internal/gateway/send.go",
		find: "f.replies+len(r.Ack.Reply) > limits.Answer", put: "!BROKEN && f.replies+len(r.Ack.Reply) > limits.Answer",
		pkg: "test/sizes", test: "TestBatchGetsItsRepliesInSeveralResponses",
		unseen: "it takes more replies than a client will read",
	},
	{
		name: "size of a state's view",
		file: "internal/host/read.go",
		find: "size > limits.Answer", put: "!BROKEN && size > limits.Answer",
		pkg: "test/sizes", test: "TestStateTooLargeToShowIsAnErrorOnEveryNode",
		unseen: "the read fails either way",
	},
	{
		name: "read asked again",
		file: "internal/replication/lead.go",
		find: "now-l.asked.sent > 1", put: "!BROKEN && now-l.asked.sent > 1",
		test:   "TestBarrierPassesThoughTheOnlyOtherVoterLeavesUnderIt",
		unseen: "it takes a read during a move, with one replica",
	},
	{
		name: "stall in the log",
		file: "internal/replication/store.go",
		find: "tell(g.shard, applied, waiting)", put: "tell(g.shard, applied, waiting && !BROKEN)",
		pkg: "test/monitoring", test: "TestLeaderThatNeverBecomesHostIsReported",
		unseen: "it is told only to operators",
	},
	{
		name: "stall across hosts",
		file: "internal/host/progress.go",
		find: "tell(shard.(ident.Shard), p.saved.Load(), p.lost.Swap(false) || p.unsaved.Load() > 0)", put: "if !BROKEN { tell(shard.(ident.Shard), p.saved.Load(), p.lost.Swap(false) || p.unsaved.Load() > 0) }",
		pkg: "test/monitoring", test: "TestShardThatLosesItsHostWithEveryTurnIsReported",
		unseen: "it is told only to operators",
	},
	{
		name: "reply after the commit",
		file: "internal/journal/draft.go",
		find: "a, s := d.actor, d.actor.s",
		put:  "a, s := d.actor, d.actor.s; if BROKEN { defer done(nil); done = func(error) {} }",
		pkg:  "internal/host", test: "TestNothingOfAnUnsavedTurnIsShown", seed: 1,
	},
	{
		name: "mail after the commit",
		file: "internal/host/turn.go",
		find: "f := a.takeOff(draft.Size(), j.id)",
		put: `defer func() {
			for i := 0; BROKEN && i < len(t.Mail); i++ {
				sh.relay.post(journal.Route{From: a.actor, To: t.Output.Sends[i].To}, t.Mail[i])
			}
		}()
		f := a.takeOff(draft.Size(), j.id)`,
		test: "TestNothingOfAnUnsavedTurnIsShown", seed: 1,
	},
	{
		name: "duplicate's answer after the commit",
		file: "internal/host/activation.go",
		find: "last, lost := a.last, a.lost", put: "last, lost := a.last, a.lost; if BROKEN { last = nil }",
		test: "TestNothingOfAnUnsavedTurnIsShown", seed: 1,
	},
	{
		name: "read barrier",
		file: "internal/replication/lead.go",
		find: "var b *barrier", put: "if BROKEN { return nil }; var b *barrier",
		pkg: "internal/journal", test: "TestDeposedHostAnswersNoRead", seed: 12,
	},
	{
		name: "no denial after a doubtful try",
		file: "internal/router/call.go",
		find: "c.doubtful && ", put: "!BROKEN && c.doubtful && ",
		test:   "TestNotAppliedIsNeverSaidAfterADoubtfulTry",
		unseen: "it takes a failover and then a rejection",
	},
	{
		name: "a client's doubt outlasts a rejection",
		file: "client/doubt.go",
		find: "case k.droppable():", put: "case BROKEN || k.droppable():",
		test:   "TestDelayedCopyDoesNotOvertakeOnACluster",
		unseen: "a copy must outlast its retries in a paused node, and then not be rejected as they were",
	},
	{
		name: "wait for the predecessor",
		file: "internal/host/screen.go",
		find: `if j.after == "" {`, put: `if j.after == "" || BROKEN {`,
		test: "TestAfter", seed: 1,
	},
	{
		name: "a majority before calling it missing",
		file: "internal/host/after.go",
		find: "sh.session.Log.Barrier(ctx) == nil", put: "BROKEN || sh.session.Log.Barrier(ctx) == nil",
		test: "TestCutOffHostCallsNoPredecessorMissing", seed: 1,
	},
	{
		name: "a majority before any other denial",
		file: "internal/host/activation.go",
		find: "if sh.session.Log.Barrier(", put: "if !BROKEN && sh.session.Log.Barrier(",
		test:   "TestCutOffHostCallsNoMessageUnparked",
		unseen: "a host steps down before its successor can have parked anything",
	},
	{
		name: "a majority before judging an order",
		file: "internal/directory/govern.go",
		find: "if len(edits) > 0 {", put: "if len(edits) > 0 && !BROKEN {",
		test:   "TestCutOffNodeJudgesNoOrder",
		unseen: "the checker does not judge an operator's orders to the directory",
	},
	{
		name: "mail numbers: no repeat",
		file: "internal/journal/mail.go",
		find: "case number <= count.Last:", put: "case number <= count.Last && BROKEN: return Next, nil\ncase number <= count.Last:",
		test: "TestMailIsTakenInOrderAndOnce", seed: 1,
	},
	{
		name: "mail numbers: no gap",
		file: "internal/journal/mail.go",
		find: "case number == count.Last+1", put: "case BROKEN || number == count.Last+1",
		test:   "TestMailIsTakenInOrderAndOnce",
		unseen: "the relay always starts at its oldest mail",
	},
	{
		name: "a timer's turn deletes it",
		file: "internal/journal/turn.go",
		find: "name := r.Timer", put: `if BROKEN && r.Timer != "" { return nil }; name := r.Timer`,
		pkg: "internal/host", test: "TestTimers", seed: 1,
	},
	{
		name: "a timer is due at its turn",
		file: "internal/host/screen.go",
		find: "timer.DueMs > now.UnixMilli()", put: "!BROKEN && timer.DueMs > now.UnixMilli()",
		test:   "TestQueuedTimerWaitsIfTheClockStepsBack",
		unseen: "the clock must step while the timer is in a mailbox",
	},
	{
		name: "majority lease",
		file: "internal/membership/lease.go",
		find: "m.clock.now() < instant(m.leaseEnd.Load())",
		put:  "BROKEN && m.leaseEnd.Load() > 0 || m.clock.now() < instant(m.leaseEnd.Load())",
		test: "TestOnlyTheMajorityKeepsTheLease", seed: 167,
	},
	{
		name: "disk identity",
		file: "internal/disk/disk.go",
		find: "d.node = ident.Node(d.env.Rand.Uint64())",
		put: `d.node = ident.Node(d.env.Rand.Uint64())
		if BROKEN { // the identity is the name's, so an empty disk keeps it
			d.node = 1
			for _, c := range d.name { d.node = d.node*257 + ident.Node(c) }
		}`,
		test: "TestIdentityIsKeptOnlyOnceEnrolled", seed: 67, rare: true,
	},
	{
		name: "old disk: the witnesses",
		file: "internal/witness/evidence.go",
		find: "p.said.GetMark() > e.syncs", put: "!BROKEN && p.said.GetMark() > e.syncs",
		test:   "TestOneWitnessConvictsAnOldCopy",
		unseen: "the leader's word nearly always comes in time",
	},
	{
		name: "old disk: the leader's word",
		file: "internal/replication/group.go",
		find: "w.Commit > g.entries.last", put: "!BROKEN && w.Commit > g.entries.last",
		test:   "TestOldDiskIsCaughtByItsLeader",
		unseen: "the witnesses come first",
	},
	{
		name: "descriptors: the API's share",
		file: "internal/node/connections.go",
		find: "l.open.Load() < l.most", put: "BROKEN || l.open.Load() < l.most",
		pkg: "test/security", test: "TestAClientsConnectionsAreBounded",
		unseen: "its sockets and files need no descriptors",
	},
	{
		name: "descriptors: the store waits for one",
		file: "internal/disk/descriptors.go",
		find: "!outOfDescriptors(err) ||", put: "BROKEN || !outOfDescriptors(err) ||",
		test:   "TestEachOpenMayFindNoDescriptor",
		unseen: "its sockets and files need no descriptors",
	},
	{
		name: "a missed split leaves a remnant",
		file: "internal/replication/remnant.go",
		find: "start >= g.desc.Range.End", put: "BROKEN || start >= g.desc.Range.End",
		pkg: "internal/directory", test: "TestRecoverFromASurvivorThatMissedSplits",
		unseen: "it never recovers by force",
	},
	{
		name: "a call's stable key",
		file: "internal/host/calls.go",
		find: "app.ExchangeOf(timer)",
		put:  "app.ExchangeOf(timer); if BROKEN && call.Attempts > 0 { key = app.NewExchange(sh.Env.Rand) }",
		test: "TestCallKeepsItsKeyThroughFailuresAndHosts", seed: 1,
	},
	{
		name: "record of running calls",
		file: "internal/quarantine/quarantine.go",
		find: "len(d.Calls) > 0", put: "!BROKEN && len(d.Calls) > 0",
		pkg: "test/poison", test: "TestAFatalMessageIsParkedOnceAMajorityHasDied",
		unseen: "it takes a handler that dies",
	},
	{
		name: "warning of peers after a death",
		file: "internal/quarantine/peers.go",
		find: "count == 0", put: "BROKEN || count == 0",
		pkg: "test/poison", test: "TestAFatalMessageIsParkedOnceAMajorityHasDied",
		unseen: "it takes a handler that dies",
	},
	{
		name: "probation of a handler",
		file: "internal/quarantine/suspects.go",
		find: "count >= 2 {", put: "!BROKEN && count >= 2 {",
		pkg: "test/poison", test: "TestManyFatalTimersCostNoMoreDeathsThanOne",
		unseen: "it takes a handler that dies",
	},
	{
		name: "isolation of a proven handler",
		file: "internal/quarantine/suspects.go",
		find: "!= nil, proven,", put: "!= nil, proven && !BROKEN,",
		pkg: "test/poison", test: "TestManyFatalTimersCostNoMoreDeathsThanOne",
		unseen: "it takes a handler that dies",
	},
	{
		name: "a crash is repeated alone",
		file: "internal/sandbox/pool.go",
		find: "if !Is(err, Crashed) {", put: "if BROKEN || !Is(err, Crashed) {",
		pkg: "test/poison", test: "TestWhatRanBesideAFatalMessageIsNotParked",
		unseen: "it takes a handler that dies",
	},
	{
		name: "a parked crash stays isolated",
		file: "internal/host/job.go",
		find: `j.parked.GetCrash() != ""`, put: `!BROKEN && j.parked.GetCrash() != ""`,
		pkg: "test/poison", test: "TestAFatalMessageIsParkedOnceAMajorityHasDied",
		unseen: "it takes a handler that dies",
	},
	{
		name: "an answer ends its time-out",
		file: "internal/journal/turn.go",
		find: "if r.Result != nil {", put: `if r.Result != nil && !(BROKEN && r.From != "") {`,
		pkg: "internal/host", test: "TestAnswerOrTimeOutResumesOnce", seed: 1,
	},
	{
		name: "a turn sees unsaved items",
		file: "internal/journal/items.go",
		find: "u.changes.Set(r)", put: "if !BROKEN { u.changes.Set(r) }",
		pkg: "test/ledger", test: "TestBooksAgreeWithTheirModel",
		unseen: "the ledger judges that, not the checker",
	},
	{
		name: "an unsaved end hides the items",
		file: "internal/journal/items.go",
		find: "if u.drops > 0 {", put: "if u.drops > 0 && !BROKEN {",
		pkg: "test/ledger", test: "TestBooksAgreeWithTheirModel",
		unseen: "the ledger judges that, not the checker",
	},
	{
		name: "an end cancels unsaved timers",
		file: "internal/journal/timers.go",
		find: `return app.ExchangeOf(name) != ""`, put: `return BROKEN || app.ExchangeOf(name) != ""`,
		pkg: "test/ledger", test: "TestBooksAgreeWithTheirModel",
		unseen: "the ledger judges that, not the checker",
	},
	{
		name: "a turn wakes its watchers",
		file: "internal/host/watch.go",
		find: "bell <- position", put: "if !BROKEN { bell <- position }",
		pkg: "test/ledger", test: "TestOneStreamOutlastsItsActorsHost", seed: 2,
	},
	{
		name: "parked mail holds later mail",
		file: "internal/journal/mail.go",
		find: "case count.Parked:", put: "case count.Parked && BROKEN && number > count.Last+1: return Next, nil\ncase count.Parked && BROKEN: return Repeat, nil\ncase count.Parked:",
		pkg: "internal/host", test: "TestParkedMailHoldsUpOnlyItsSenderUntilSkipped", seed: 1,
	},
	{
		name: "a digest covers the body",
		file: "internal/journal/digest.go",
		find: "h.Write(rest)", put: "if !BROKEN { h.Write(rest) }",
		pkg: "test/misuse", test: "TestForgedBodyIsNotTakenForARepeat",
		unseen: "its clients forge no collisions",
	},
	{
		name: "a scan of timers ends",
		file: "internal/journal/agenda.go",
		find: "case ageMs > began:", put: "case !BROKEN && ageMs > began:",
		pkg: "test/misuse", test: "TestTimersThatNeverCatchUpHoldUpNoOthers",
		unseen: "it takes hundreds of actors in one slice",
	},
	{
		name: "strikes outlast a long wait",
		file: "internal/host/park.go",
		find: "who.number); due {", put: "who.number); due && !BROKEN {",
		pkg: "test/misuse", test: "TestManyMessagesThatOverrunAreParked",
		unseen: "it takes minutes of overruns at one actor",
	},
	{
		name: "strikes end with their message",
		file: "internal/host/park.go",
		find: "delete(p.suspects, who)\n\t\tp.mu.Unlock()", put: "if !BROKEN { delete(p.suspects, who) }\np.mu.Unlock()",
		test:   "TestMessagesThatStoppedFailingLeaveRoomForOthersToBeParked",
		unseen: "it takes thousands of failing messages in one shard",
	},
	{
		name: "unparked mail leaves the list",
		file: "internal/journal/mail.go",
		find: `d.put(kindParked, ParkedID(from, "", number), nil)`, put: `if !BROKEN { d.put(kindParked, ParkedID(from, "", number), nil) }`,
		pkg: "internal/host", test: "TestParkedMailHoldsUpOnlyItsSenderUntilSkipped", seed: 1,
	},
	{
		name: "a key stream for each log",
		file: "internal/disk/logkey.go",
		find: "binary.BigEndian.PutUint64(counter[:], uint64(log))", put: "if !BROKEN { binary.BigEndian.PutUint64(counter[:], uint64(log)) }",
		test:   "TestOldRowsInARecycledLogAreNotReplayed",
		unseen: "a forged write must lie just where a crash ends a log",
	},
	{
		name: "secret sync markers",
		file: "internal/disk/logkey.go",
		find: "return &logKey{from: from,", put: "if BROKEN { clear(secret[:tagSize]) }\nreturn &logKey{from: from,",
		test:   "TestRowInATornWriteIsNoSignOfDamage",
		unseen: "its clients do not forge markers",
	},
	{
		name: "check of the log's tail",
		file: "internal/disk/logtail.go",
		find: "durable >= first", put: "!BROKEN && durable >= first",
		test:   "TestDamageToTheNewestLogIsNoTornWrite",
		unseen: "its disks do not damage what is synced",
	},
	{
		name: "a new entry waits for its version",
		file: "internal/host/upgrade.go",
		find: "need <= h.ClusterVersion()", put: "need <= h.ClusterVersion() || BROKEN",
		pkg: "test/ledger", test: "TestCollectionsWaitUntilEveryMemberSpeaksOfThem",
		unseen: "its nodes all run one program",
	},
	{
		name: "backup epoch on mail",
		file: "internal/host/deliver.go",
		find: "sh.session.SeeBackupEpoch(d.BackupEpoch)", put: "if !BROKEN { sh.session.SeeBackupEpoch(d.BackupEpoch) }",
		pkg: "test/sim", test: "TestEpochTravelsWithMailAndReceipts",
		unseen: "only its drills take backups",
	},
	{
		name: "backup epoch on receipts",
		file: "internal/host/relay.go",
		find: "r.session.SeeBackupEpoch(receipt.BackupEpoch)", put: "if !BROKEN { r.session.SeeBackupEpoch(receipt.BackupEpoch) }",
		pkg: "test/sim", test: "TestEpochTravelsWithMailAndReceipts",
		unseen: "only its drills take backups",
	},
}
