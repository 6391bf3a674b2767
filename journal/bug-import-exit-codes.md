# Imports and exports exited with 1 for a missing object or credential

**Found by.** An independent test of the connectors, as a lead.

**How it showed.** A missing object, prefix, bucket or image exited with 1 instead of the documented 4, and refused credentials with 1 instead of 5.

**Cause.** The exit code came only from the cluster's status codes.

**Fix.** `classifyError` also reads the HTTP status of an object store's or a registry's refusal.

**Tests.** `TestRegistryThatRequiresCredentialsSelectsItsExitCode`, and five cases of `artifact_import_test.go`, which had expected 1.
