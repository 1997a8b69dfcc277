# A delete with `--dir` hit the cluster that the environment named

Status: fixed

**Found by** the tester of the clients.

**How it showed.** With `TERN_API` and `TERN_TOKEN` set, `delete tenant --dir TRIAL` deleted the tenant in the variables' cluster.

**Cause.** The variables were the defaults of `--api` and `--token`, which outrank the folder.

**Fix.** A typed `--dir` sets aside a `TERN_API` that is not the folder's, with its token and authority. Ignoring the variables altogether would have
been worse: a tenant's `TERN_TOKEN` would give way to the folder's operator token.

**Test.** `CommandLineTest.aTypedFolderOutranksVariablesThatNameAnotherCluster`, which fails without the fix.

**The first fix was wrong.** It compared addresses as text, so the tester of the fixes had a tenant's token swapped for the operator's with
`localhost`. Names are now resolved, and the command says when it sets variables aside. A balancer's address still counts as another cluster.
