# A hung role service stopped a rolling restart

**Found by** an independent tester, as `hung_role_service_stops_a_rolling_restart`. Each restart took 61 s.

**Cause.** The first credentials were fetched outside any request's time.

**Fix.** The store is opened in the background, and credentials are renewed under the request's context.

**Test.** Only the tester's script.

**Cost.** None.
