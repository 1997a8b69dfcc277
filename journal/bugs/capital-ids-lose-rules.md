# A rule that named its group in capitals never reached Tern

Status: fixed

**Found by** the tester of the clients and connectors.

**How it showed.** Neutron answered 201 and listed it, and `diff` was empty. Of two projects whose ids differed only in case, one's pass took the other's marks.

**Cause.** MariaDB compares without regard to case, Neutron saves a reference as it was typed, and Python and Tern compare exactly.

**Fix.** Each reference is lowered as it is read. Projects are compared exactly in SQL too.

**Test.** `test_refusals`: `test_an_id_in_capitals_is_the_same_id` and `test_projects_that_differ_only_in_case_are_two_tenants`.
