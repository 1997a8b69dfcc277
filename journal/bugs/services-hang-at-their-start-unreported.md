# Services that hang at their start are not reported

Status: fixed

**Found by** the reader of loosened tests.

**How it showed.** By reading. Guests would have no names or metadata, and the status would say nothing.

**Cause.** When slow machines got ten minutes to start the services, the complaint went with the shorter limit.

**Fix.** The status names the switch after 45 s. The process still gets its ten minutes.

**Cost.** None.

**Test.** `HungServicesTest`, which runs on request.
