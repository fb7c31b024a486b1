# `--log-level debug` logged the S3 session token

**Found by** an independent model tester of access control.

**Symptom.** Each request to the archive logged `x-amz-security-token`. A token that was wrapped over two lines, and a password in the endpoint, appeared in error messages.

**Cause.** The level applied to the libraries' loggers too, and their errors quote their input.

**Fix.** The S3 library and the JDK's HTTP client log nothing below `info`. Such a token or endpoint is refused without being quoted.

**Tests.** `LoggingTest.omitsTheRequestHeadersOfTheS3LibraryAtEveryLevel`, `S3StoreTest.wrappedSessionTokenIsRefusedWithoutRepeatingIt`, `S3LocationTest.invalidUrlIsRefusedWithoutRepeatingASecret`.
