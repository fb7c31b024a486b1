# After the retry of a trade, a session saw half of another

A retry gets the stored reply, with the home's sequence of the first attempt. Its token also recorded the participants at the sequences of the new attempt's votes. A later trade
between those shards then seemed accounted for, so reading its half on the participant did not make the home's next read fresh. With a follower 700 ms behind,
2 of 6 sessions on real processes read the state before that trade, and none of 6 without a retry. The simulator's random sessions had not found it.

A retry now records no participant. The cost: if a forced recovery loses the participant's part, the retry's token is not refused there.
