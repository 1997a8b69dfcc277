# A refusal told a tenant the name of an external network

Status: fixed

**Found by** the testers of the record and of the clients.

**How it showed** A near miss got `did you mean "bank-dmz-7"?`, and a tenant may attach to any name that it knows.

**Cause** `Catalog.explain` suggested names of every kind to everyone.

**Fix** A tenant gets suggestions only among its own resources.

**Test** `TrueAnswersTest.onlyAnOperatorIsToldWhichExternalNetworkItMayHaveMeant`, which failed without the fix.
