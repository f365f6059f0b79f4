# 234. No cache of decoded states

## The problem

Every turn decodes its actor's state. A prototype that kept the decoded state saved 3 to 6 µs an event, so the plan was to do the same.
But that prototype stored JSON. With [the codec](181-the-runtime-writes-values.md), a shipment decodes in 0.2 µs, and one of 2 kB in 2.

## The options

1. **Keep the very value that the handler had.** Not built. It may share memory with the message, the reply or a global, and have empty lists, spare capacity and zones that decoding would not give. To rule those out takes a walk and a copy, which is what decoding costs.
2. **Keep a private copy,** which no handler sees, and give each turn a copy of that. Unchanged lists need no encoding either. It is the commit "Keep an actor's decoded state between turns", with a patch that wires it in. It counted no memory, and took only structs of flat fields and flat lists, so these figures flatter it.
3. **Decode each time,** [faster](235-the-handlers-path.md).
4. **The same, and reuse an unchanged list's bytes within the turn** (`internal/values/reuse.go`).

`go test ./actor -bench Event -cpu 1`, in µs an event. The ranges are of three runs on a machine with nothing else running.

| State; active actors | 3. Decoding | 2. The cache |
| --- | --- | --- |
| small; 100 | 2.6-3.1 | 2.7-2.8 |
| small; 100,000 | **3.0-3.5** | 3.6-4.0 |
| 2 kB; 100 | 5.4-5.9 | **3.6-3.8** |
| 2 kB; 100,000 | **6.8-7.7** | 10.6-12.1 |
| 64 kB; 2,000 | 85-88 | **39-45** |

On three real nodes with 100,000 shipments of 2 kB and Zipf keys, in one run each, the cache cut the handlers' share of the CPU from 8.5% to 7.8%, and raised the collector's from 7.0% to 10.3%.

## The choice

Option 4. Stored bytes have no pointers, so the collector never looks into them. A decoded manifest has forty, and all are traced in every cycle, whether or not the actor has a turn.
The cache wins only for few actors or large states, and our load is many actors. It would also take memory from activations, and it brings a way to apply a fee twice.

Option 4 keeps the half of the gain that needs nothing to outlast a turn. A list of flat elements is noted as it is decoded. If its memory is the same at the end, or it has only grown, its bytes are copied.
On a busy machine, side by side, that took 2 kB from 4.5-5.9 µs to 3.7, and 64 kB from 54-63 to 39-49. With 100,000 actors of 2 kB the gain was lost in the noise: 6.0-6.4 against 5.1-7.4.
So erasures, sweeps and discarded runs have no cache to drop. `TestReusedListsAreStoredAsIfEncodedAfresh` compares 5,000 generated turns with plain encoding.

**The wrong guess** was that decoding is what a state costs. For a small one, it is the first cache miss on its bytes.

**Left:** a hot actor with a large state pays for its decoding, about 0.6 µs a kB. Lists whose elements have pointers, maps or marshalers are always encoded, as are those beyond 256 KiB of memory.
