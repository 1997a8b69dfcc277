# A resolver that answers SERVFAIL is never left for a sound one

Status: fixed

**Found by** the tester of clients and connectors.

**How it showed.** None of 50 queries was answered, and the second resolver was never asked.

**Cause.** Any answer counted as a success.

**Fix.** After SERVFAIL or REFUSED, each other resolver is asked once.

**Cost.** A broken name costs a query at each resolver.

**Test.** `ResolversTest`.
