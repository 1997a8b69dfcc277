# A guest's large DNS answers starve another tenant

Status: fixed

**Found by** the tester of the hypervisor's services.

**How it showed.** A guest asked, within its rate, for a long name with 3,200 records. Another tenant's queries timed out.

**Cause.** Each answer was fetched by TCP, parsed and encoded again on shared threads, only to be truncated.

**Fix.** `Resolvers` passes answers on unparsed, and uses TCP only for a guest that did.

**Cost.** None.

**Test.** `NameServerTest.aResolversTruncatedAnswerIsPassedOnUnread`.
