# etcd's reason for refusing a password is not reported

**Symptom.** With etcd 3.5 and an `etcd.password` of over 72 bytes, the head-end reported only "authentication is not enabled".

**Cause.** Head-ends may enable authentication concurrently, so the responses to those three requests were discarded, and only the final authentication counted.

**Fix.** If that authentication finds it still disabled, the error is that of the first step that failed. The default passwords have 64 and about 46 bytes.

**Rejected.** Refusing a long password in the configuration would stop clusters on etcd 3.4, which accepts one. Truncating it would set another password than the operator's.

**Test.** `EtcdStoreTest.ReportsWhyEtcdRefusedThePassword` and `TheGeneratedAndTheDerivedDefaultPasswordsAreAccepted` use a stand-in with bcrypt's message. The fix was not run against a real etcd 3.5.
