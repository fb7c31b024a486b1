# Writes with large replies closed their connection again and again

**Found by** `CommandLimitsTest`, once, on four starved cores. Twelve concurrent sends of one write with a reply of 32 MiB then repeated it on real processes: none got a reply in 90 s.

**Cause.** A write's duplicates share its reply, so the node sent all of them at once. That exceeded the connection's send buffer of 128 MiB, which closes it and drops the replies. The router resent all twelve, which joined again.

**Fix.** `Responder.sendReply`, which every reply passes, refuses a large one while the buffer could not take the largest. A write gets `OUTCOME_UNKNOWN`, and its resend gets the stored reply. The buffer then holds at least one
whole reply, so each round makes progress.

Rejected by reasoning: keeping such replies until the connection drains. They would count toward the limit of pending replies, so one paused router would stop the writes of all others.

**Test.** `SharedLargeReplyTest`. `CommandLimitsTest` now also fails for a command without a case; its new cases found no bug.
