# After a reset of the database's machine, no change reached Tern

Status: fixed

**Found by** the tester of the clients and connectors.

**How it showed.** Neutron's API worked again, but a confirmed revocation was not applied, and nothing was logged.

**Cause.** The sender waited without limit for the answer to a poll, on a connection that the other end had forgotten. The reverse held too: a server that went silent while it removed marks kept their locks, and other senders waited for those.

**Fix.** The workers' connections are probed each second, and a read ends after 60 s. MariaDB ends a worker's transaction that has written and then stays idle for 3 s.

**Cost.** The driver needs PyMySQL, which is Neutron's usual choice.

**Test.** `tests.quick.test_liveness`.
