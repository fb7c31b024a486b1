# A survey took an earlier reply for its own

Found when an added message changed the random draws of `SlowMemberTest`: a primary with slow links to the routers was replaced after 3.3 s, beyond the
test's 3 s. That happened in 2 of 80 seeds, with and without the added message, and about half needed 2.3 s instead of 1.3 s.

**Cause.** A route reply has no ID. The reply to an earlier probe ended the survey's measurement, so the slow primary looked fast.

**Fix.** The survey sends a ping with its ID first, and counts a route reply only behind that ping's answer. It costs two small messages for each member.

**Test.** `SlowMemberTest.slowPrimaryIsReplacedOnce`.
