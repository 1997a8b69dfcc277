# `--prune` chose the wrong tenants and files

Status: fixed

**Found by** the tester who used Tern as in the field. Two more ways were testers' leads.

**How it showed.** A tenant whose file listed nothing was not pruned. A tenant that only `TERN_TENANT` named was. So was whatever the files in a
subfolder described.

**Cause.** The tenants came from the operations and from the option's value, wherever that came from. Subfolders are not read.

**Fix.** The tenants are those that the files name, even for an empty list, and that of a typed `--tenant`. `--prune` refuses a folder with files below it
that it would not read.

**Test.** `ApplyCommandTest.pruningCoversATenantWhoseFileListsNothing` and `pruningRefusesAFolderWithFilesThatItWouldNotRead`. Both fail without the
fix.

**The first fix was wrong.** It let any empty list stand for the default tenant. The tester of the fixes put an export of nothing beside other
files, and `--prune` emptied the tenant of `TERN_TENANT`. `pruningSparesATenantThatOnlyTheVariableNames` fails on that fix.
