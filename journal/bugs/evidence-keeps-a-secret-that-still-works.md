# A folder of evidence kept a secret that still worked

**Found by** an independent tester (a model) of the checker.

**How it showed.** During a change of the secret, the evidence's `cluster.toml` had one that the cluster accepted.

**Cause.** The file was a copy with four fields blanked, and `OtherSecrets` was not among them.

**Fix.** The file is made of listed fields. Evidence that 0.5.0 wrote may still have `other_secrets`, as the changelog says.

**Test.** `TestEvidenceHasNoCredentials`.
