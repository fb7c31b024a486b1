# A Python guard with a float compared bytes

**Found by** an independent model tester of the client libraries.

**Symptom.** `require_field(key, "level", "NE", 10 / 2)` passed at level 5.

**Cause.** Only an `int` selects the comparison of integers, and nothing refused a float, so "5.0" was compared with "5".

**Fix.** A float raises `TypeError`, as the type annotation says.

**Cost.** A guard on the text of a float needs a `str`.

**Test.** `test_bad_input_gets_an_error_that_names_the_cause`.
