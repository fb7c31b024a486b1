package io.shardgate.storage.log;

import io.shardgate.core.message.ReplicationMessage.TermStart;
import java.util.ArrayList;
import java.util.List;

/** The term of each log index, as the first index of each term. Index 0 has term 0. */
public final class TermHistory {
    public static final long UNKNOWN = -1;

    private final List<TermStart> starts;

    public TermHistory(List<TermStart> starts) {
        this.starts = new ArrayList<>(starts);
    }

    /** Returns the term of {@code index}, which the caller knows to be in the log, or {@link #UNKNOWN}. */
    public long getTerm(long index) {
        for (int i = starts.size() - 1; i >= 0; i--) {
            if (starts.get(i).index() <= index) {
                return starts.get(i).term();
            }
        }
        return index == 0 ? 0 : UNKNOWN;
    }

    /** Returns the terms that start at or before {@code lastIndex}. */
    public List<TermStart> listStarts(long lastIndex) {
        return starts.stream().filter(start -> start.index() <= lastIndex).toList();
    }

    /** Returns the highest index, up to {@code limit}, at which both logs are known to have the same term; or 0. */
    public long findMatchIndex(TermHistory other, long limit) {
        long index = limit;
        while (index > 0) {
            long term = getTerm(index);
            long otherTerm = other.getTerm(index);
            if (term == UNKNOWN || otherTerm == UNKNOWN) {
                return 0;
            } else if (term == otherTerm) {
                return index;
            }
            index = Math.max(findTermStart(index), other.findTermStart(index)) - 1;
        }
        return 0;
    }

    private long findTermStart(long index) {
        return listStarts(index).getLast().index();
    }

    void recordEntry(long term, long index) {
        if (starts.isEmpty() || starts.getLast().term() != term) {
            starts.add(new TermStart(term, index));
        }
    }

    void truncateAfter(long index) {
        starts.removeIf(start -> start.index() > index);
    }
}
