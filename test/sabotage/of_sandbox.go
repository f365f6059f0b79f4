package main

var _ = guard([]safeguard{
	{
		name: "a crashed sandbox keeps its code",
		file: "internal/host/sandbox/pool.go",
		find: "if !killed &&", put: "if !BROKEN && !killed &&",
		pkg: "test/poison", test: "TestBugCrashOfTwoCalls",
		unseen: "its fatal message crashes by itself",
	},
	{
		name: "a crowd is repeated in groups",
		file: "internal/host/sandbox",
		find: "if *next == nil ||", put: "if BROKEN || *next == nil ||",
		pkg: "test/poison", test: "TestACrowdInTheSandboxIsNotRepeatedOneByOne",
		unseen: "few of its calls are in a sandbox at once",
	},
	{
		name: "a sandbox reads ahead",
		file: "internal/host/sandbox",
		find: "p.trips <= plainGets {", put: "BROKEN || p.trips <= plainGets {",
		test:   "TestALargeTurnMakesFewRoundTrips",
		unseen: "a simulated round trip takes no time",
	},
	{
		name: "a dying sandbox is no overrun",
		file: "internal/host/sandbox",
		find: "if !Is(err, Overran) {", put: "if BROKEN || !Is(err, Overran) {",
		test:   "TestCallsInAChildThatIsSlowToDieHaveNotOverrun",
		unseen: "a simulated sandbox dies at once",
	},
	{
		name: "a sandbox's heap is counted from its start",
		file: "internal/host/sandbox",
		find: "debug.SetMemoryLimit(base + limit/2)", put: "if BROKEN { base = 0 }; debug.SetMemoryLimit(base + limit/2)",
		test:   "TestWhatTheProgramLoadsAtItsStartIsNoCallsFault",
		unseen: "a simulated sandbox has no heap of its own",
	},
	{
		name: "an idle sandbox must last",
		file: "internal/host/sandbox/pool.go",
		find: "if p.sound {", put: "if BROKEN || p.sound {",
		test:   "TestAChildThatEndsByItselfConvictsNoCall",
		unseen: "a simulated sandbox has no set-up",
	},
	{
		name: "a crash is repeated alone",
		file: "internal/host/sandbox",
		find: "if shared.spoiled(err) {", put: "if !BROKEN && shared.spoiled(err) {",
		pkg: "test/poison", test: "TestWhatRanBesideAFatalMessageIsNotParked", seed: 9,
	},
})
