# A generated client's patch changed fields that its caller had not named

Status: fixed

**Found by** a trial of OpenAPI Generator's Python client. The Java case showed once the trial of clients read each resource back.

**How it showed** `PortPatch.from_dict({"description": "x"})` unbound the port, cleared its groups and enabled it. No security group could be written back, since its rules got nulls that the document allowed and the server refused.
The Java client's patch of an external network's labels took all its gateways away.

**Cause** That Python client sends null for every member that may be null. The Java client sends `[]` for every list that may not.

**Fix** An object that has the member `clear`, even as null, clears only what that lists. Every list in a patch may be null, and nothing in a list's entry. [The options](../clearing-fields.md) are compared apart.

**Test** `ApiDocumentTest`, `TrueAnswersTest.aPatchWithAListToClearClearsNothingElse`, and `testing/generated-clients/run`.
