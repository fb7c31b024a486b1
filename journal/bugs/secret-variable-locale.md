# A router accepted a wrong password under an uninstalled locale

**Found by** an independent model tester of the clients.

**Symptom.** With a non-ASCII `SHARDGATE_CLIENT_PASSWORD` and a `LANG` that is not installed, the right password got `WRONGPASS`, and one of U+FFFD characters was accepted.

**Cause.** Java decoded the variable as ASCII, and replaced every other byte.

**Fix.** A secret variable with U+FFFD stops the process at its start, with a message that names the variable and both remedies.

**Test.** `SecuritySettingsTest.refusesAVariableThatTheLocaleCouldNotDecode`.
