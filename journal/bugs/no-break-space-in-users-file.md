# A no-break space in the users file locked a user out

**Found by** an independent model tester of access control.

**Symptom.** Two passwords with U+00A0 between them were loaded as one, so both got `WRONGPASS`.

**Cause.** The parser knew only ASCII white space, and so did the oracle of its fuzz test.

**Fix.** Any Unicode white space separates fields, and a line with an invisible character is refused.

**Test.** `UsersFileTest.anyWhiteSpaceSeparatesPasswords`.
