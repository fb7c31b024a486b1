package io.shardgate.storage.runtime;

import io.shardgate.core.runtime.Release;
import io.shardgate.core.topology.ProcessDescription;
import java.util.List;
import java.util.stream.IntStream;

/** One member's access to what the members of a process share. */
public final class ProcessShare {
    private final ProcessDescription process;
    private final int memberIndex;
    private final VolumeBudget volume;
    private final CacheBudget cacheBudget;

    private ProcessShare(ProcessDescription process, int memberIndex, VolumeBudget volume, CacheBudget cacheBudget) {
        this.cacheBudget = cacheBudget;
        this.process = process;
        this.memberIndex = memberIndex;
        this.volume = volume;
    }

    /** Returns a share for each member of a process that is starting. */
    public static List<ProcessShare> createShares(String processId, int memberCount) {
        ProcessDescription process = new ProcessDescription(processId, memberCount, Release.VERSION);
        VolumeBudget volume = new VolumeBudget(memberCount);
        CacheBudget cacheBudget = new CacheBudget(memberCount);
        return IntStream.range(0, memberCount)
                .mapToObj(index -> new ProcessShare(process, index, volume, cacheBudget))
                .toList();
    }

    public ProcessDescription getProcess() {
        return process;
    }

    public int getMemberIndex() {
        return memberIndex;
    }

    public CacheBudget getCacheBudget() {
        return cacheBudget;
    }

    long updateWriteBytes(long byteCount) {
        return volume.updateWriteBytes(memberIndex, byteCount);
    }

    long updateCopyBytes(long byteCount) {
        return volume.updateCopyBytes(memberIndex, byteCount);
    }
}
