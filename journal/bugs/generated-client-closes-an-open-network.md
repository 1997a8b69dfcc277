# A generated Java client that writes an open network back closes it

Status: fixed

**Found by** the tester of the clients and connectors.

**How it showed.** It read a network that admits all tenants as `tenants: []`, and a put of that admitted none. A tenant's write-back of a port got a 403 for `earlier_sources: []`.

**Cause.** The generator starts a list as empty unless it may be null. Only the written forms said so.

**Fix.** In the OpenAPI document, a resource's list that has no default may be null. Answers are unchanged.

**Test.** `ApiDocumentTest.soMayAListThatAnAnswerCanLack`.
