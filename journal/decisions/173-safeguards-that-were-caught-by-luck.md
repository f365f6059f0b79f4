# 173. Safeguards that were caught by luck

`make sabotage` runs each test once with its safeguard broken, so a test that can miss fails CI now and then. After [one did](../bugs/recovery/bug-rival-life-passes-by-chance.md), we ran each of the 318 up to 40 times, or for 20 s.
183 had all 40 runs. 107 slower ones were then run 3,317 times more, with no miss. The five slowest ran once, and a rare miss may remain anywhere.

One more test missed. `TestWhatRanBesideAFatalMessageIsNotParked` parked no innocent message in 8 runs of 200 with its safeguard broken, and up to 14 in the others.
We take it that scheduling decides what is in the sandbox at the crash; we did not trace it. The story and its checks are unchanged, and it is now played four times, each of which must pass.
It then failed 100 runs of 100 with the safeguard broken, and passed 270 of 270 with it whole.
Someone who did not write that change read it, and found it as strict.

A third had passed that search, and then missed in CI. On oversubscribed cores `TestCallsThatAreReadyTogetherShareWrites` stayed under its limit of 250 writes in 65 runs of 400 with the safeguard broken.
With it whole, the calls took 2 to 5. The story and its limit are unchanged, and it is now played 16 times, each of which must pass. On such cores it then failed 300 runs of 300 with the safeguard broken, and passed 300 of 300 with it whole.
