# What an idle actor costs

The budget charged 512 bytes and the state. We measured the live heap with a host and without it
(`TestIdleActorsTakeWhatTheBudgetSays`, then with a budget of 2 MiB):

| Actor | Bytes each | Charged before | Heap against the budget, now |
| --- | --- | --- | --- |
| Key of 16 bytes, one id | 552 to 564 | 512 | 101% |
| Key of 16 bytes, 100 ids | 775 to 792 | 512 | 98% |
| Key of 200 bytes, one id | 928 to 945 | 512 | 102%; it was 181% |

The guess was right for the fixed part. It left out the key, which is held twice, and the filter of ids, which grows to 256
bytes. Both are charged now. A replica's tip takes 52 to 83 bytes, by how full its map is; it was charged 56, and now 68.
