# The Python client stored an enum member's name

**Found by** an independent model tester.

**Symptom.** A member of `class Rank(int, Enum)` was written as `Rank.GOLD`.

**Cause.** `str()` calls the subclass's formatting.

**Fix.** Numbers are formatted by `int` and `float` themselves.

**Cost.** None.

**Test.** `test_an_enum_member_is_sent_as_its_value`.
